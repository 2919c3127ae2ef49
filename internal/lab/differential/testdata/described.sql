create table numbers (
  id bigint unsigned not null auto_increment primary key,
  ti tinyint, tiu tinyint unsigned default 200, flag bool not null default true, one tinyint(1) default 0,
  si smallint default -5, siu smallint unsigned, mi mediumint, miu mediumint unsigned not null,
  i int default 0, iu int unsigned default null, bi bigint not null default '7', wide int(11),
  z int zerofill, z5 smallint(4) zerofill default 12,
  d decimal, d2 decimal(10,2) default 1.5, du decimal(5,2) unsigned not null default 0, dz decimal(6,2) zerofill,
  f float default 0.25, f2 float(7,3), db double default -1e10, db2 double(5,2) default 3, dbu double unsigned,
  b1 bit default 1, b9 bit(9) not null default b'101'
) comment 'it''s \\ odd' auto_increment = 42;

create table texts (
  c char, c5 char(5) default 'ab', v varchar(40) not null default '', quoted varchar(20) default 'it''s \\ "x"' comment 'a ''note''',
  word varchar(10) default 'NULL', accent varchar(10) default 'é', bytewise varchar(10) collate utf8mb4_bin, latin varchar(10) character set latin1 default 'x',
  asc2 char(2) character set ascii collate ascii_bin, three varchar(3) character set utf8mb3,
  tt tinytext, t text, mt mediumtext not null, lt longtext, tl text character set latin1,
  bin binary(3) default 'ab', vb varbinary(16) default 'abc', tb tinyblob, bl blob, mb mediumblob, lb longblob not null,
  e enum('draft','it''s','live') not null default 'live', en enum('1','0') default '0', s set('a','bb','ccc') default 'a,ccc', sn set('x') not null
);

create table times (
  d date default '2020-02-29', dn date not null, t time default '-12:30:00', t3 time(3) default '01:02:03.5', y year default 1999,
  dt datetime default '2020-01-01', dt6 datetime(6) not null default current_timestamp(6), dtu datetime default null on update current_timestamp,
  ts timestamp null, ts3 timestamp(3) not null default current_timestamp(3) on update current_timestamp(3), tsc timestamp not null default '2021-03-04 05:06:07'
);

create table others (
  id int primary key, a int, doc json, place point, shape geometry not null,
  sum int as (`a` + 1) virtual, kept varchar(20) as (concat(`a`,'x')) stored, secret int invisible default 3,
  computed int default (`a` * 2)
);

create table parents (
  a int not null, b varchar(20) not null, code char(4) not null, alias varchar(30), n int, body text,
  primary key (a, b), key by_n (n, a desc) comment 'for reports', unique key by_alias (alias), unique key by_code (code),
  key by_body (body(10)), unique key by_pair (n, code) using btree
) row_format = dynamic;

create table children (
  id int not null, a int, b varchar(20), code char(4), other char(4), price int,
  unique key by_id (id), key of_pair (a, b), key of_code (code), key of_other (other),
  constraint fk_pair foreign key (a, b) references parents (a, b) on delete cascade on update set null,
  constraint fk_code foreign key (code) references parents (code),
  constraint fk_other foreign key (other) references parents (code) on delete restrict on update no action,
  constraint positive check (`price` > 0)
);

create table legacy (id int, name varchar(5), other varchar(5) collate utf8mb4_general_ci) character set latin1;

create view plain as select `numbers`.`id` AS `id`,`numbers`.`d2` AS `d2`,`numbers`.`i` + 1 AS `next`,concat(`numbers`.`flag`,'x') AS `label` from `numbers`;

create algorithm = merge sql security invoker view renamed as select `parents`.`a` AS `x`,`parents`.`alias` AS `y` from `parents` where `parents`.`n` > 0;

create trigger second before insert on children for each row set new.price = 1;

create trigger first before insert on children for each row precedes second begin set new.a = null; set new.b = null; end;

create trigger gone after delete on children for each row delete from legacy where id = old.id;

create procedure bare() select 1;

create procedure dressed(in a int, out b varchar(10), inout c decimal(5,2)) reads sql data deterministic sql security invoker comment 'it''s a test'
begin set b = 'x'; end;
