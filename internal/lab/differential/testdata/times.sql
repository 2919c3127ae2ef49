create table s (id int primary key, a time, b time(3) default '01:02:03.45678', c time(6), v varchar(30), dt datetime, key (a), unique (b))
insert into s values (1, '10:00:00.6', '10:00:00.1236', '10:00:00.1', '10:00:01', '2020-01-31 10:00:01'), (2, '-01:02:03.5', '-100:00:00', '100:02:03.000004', '-1:2:4', '2020-12-31 23:59:59')
insert into s (id, a, c) values (3, 101010.5, '1 10:00:00')
insert into s (id, a, b, c) values (4, '2020-01-01 12:13:14', '23:59:59.9996', 101010.5)
insert into s (id, b) values (5, '10:00:00.1241')
insert into s (id, a, b) values (5, '900:00:00', null)
insert into s (id, a, b) values (5, '10:70:00', null)
select * from s order by id
select column_type, data_type, datetime_precision from information_schema.columns where table_name = 's' and column_name in ('a', 'b', 'c') order by column_name
select id from s where a = '10:00:01'
select id from s where a in (time '10:00:00.6', time '12:13:14')
select id from s where a > time '10:00:00.6' order by id
select id from s where a < time '10:00:01.4' order by id
select id from s where a between '9:00:00' and '10:00:01' order by id
select id from s where a = cast(v as time) order by id
select id from s where a > b order by id
select id from s where a = 100001
select id from s where c = '1 10:00:00'
select id from s where a in (select c from s) order by id
select id from s where b in (select a + interval 0 second from s) order by id
select id from s where (a, id) in (('10:00:00.6', 1), ('12:13:14', 4))
select x.id, y.id from s x join s y on x.a = y.c order by 1, 2
select /*+ hash_join(x, y) */ x.id, y.id from s x join s y on x.c = y.a order by 1, 2
select /*+ join_order(x, y) lookup_join(x, y) */ x.id, y.id from s x join s y on x.c = y.a order by 1, 2
select min(a), max(b), count(distinct a) from s
select a, count(*) from s group by a order by a
select concat(a), concat(b), concat(c), length(b), cast(b as char), b like '%.000' from s order by id
select group_concat(b order by id) from s
select coalesce(a, b), ifnull(b, a), if(id = 1, a, c), nullif(a, b) from s order by id
select case id when 1 then a else b end from s order by id
select case id when 1 then a end, coalesce(a, 'x') from s order by id
select a from s union select b from s order by 1
select a + 0, cast(b + 0 as decimal(12, 3)), cast(a as signed) from s order by id
select a * 2, -a, a - a from s order by id
select sum(a) from s
select cast(c as time), cast(c as time(2)), cast('10:00:00.6' as time), time(b), time(dt), cast(dt as time), time('10:00:00.50') from s order by id
select hour(b), minute(b), second(b), microsecond(b), time_to_sec(a), timediff(a, b), timediff(a, a) from s order by id
select a + interval 1 hour, interval 90 minute + b, b - interval 24 hour, a + interval 1 microsecond, date_add(a, interval 1 minute) from s order by id
select x from (select a + interval 20 hour as x from s) q order by x
select id, concat(a + interval 1 hour), if(id = 1, a - interval 1 hour, a) from s where a + interval 1 hour > '11:00:00' order by id
select max(a + interval 20 hour), max(dt + interval 1 day) from s
select dt + interval 1 day, count(*) from s group by dt + interval 1 day order by dt + interval 1 day
select time_format(b, '%H %k %h %l %i %s %f %p %T %%H') from s order by id
select extract(hour from a), extract(minute from a), extract(hour_second from a), extract(second_microsecond from b), extract(minute_second from c) from s order by id
select addtime(a, b), subtime(a, '1:00:00.5'), addtime(dt, a), subtime(dt, b), addtime(v, '1:1:1') from s order by id
select addtime('2007-12-31 23:59:59.999999', '1 1:1:1.000002'), subtime('01:00:00.999999', '02:00:00.999998'), addtime(null, 1)
select sec_to_time(2378), sec_to_time(-90000.25), sec_to_time(99999999), sec_to_time(time_to_sec(a) + id) from s order by id
select maketime(12, 15, 30), maketime(-100, 0, 1.5), maketime(1, 60, 0), makedate(2011, 32), makedate(2011, 0), makedate(69, 366), makedate(70, 1), makedate(9999, 400)
select sec_to_time(sum(time_to_sec(a))) from s
select length(curtime()), length(curtime(2)), length(utc_timestamp()), length(utc_timestamp(3)), length(now())
select length(now(3)), length(current_timestamp), length(current_timestamp()), length(now(0)), length(now(6)), length(sysdate(2))
select dt > 0, dt + interval 1 day, date_add(dt, interval 1 hour), concat(date_sub(dt, interval 1 hour)), concat(cast(dt as datetime(3))), concat(cast(dt as datetime)) from s order by id
select concat(str_to_date('2020-01-02 03', '%Y-%m-%d %H')), concat(timestamp('2020-01-02')), concat(date_add('2020-01-01 10:00:00', interval 1 hour)), concat(date_add(date(dt), interval 1 hour)) from s order by id
select str_to_date('2020-01-02 03', '%Y-%m-%d %H'), str_to_date('2020-01-02', '%Y-%m-%d'), concat(coalesce(dt, now())), concat(case when id then dt else date(dt) end), concat(greatest(dt, dt)) from s where id = 1
select id, dt = 0, dt > id, dt between 0 and 20200601000000, dt in (0, 20200131100001), cast(dt as datetime(2)) > 5, date(dt) > 0, date(dt) = 20200131 from s order by id
select a / 8, a div 100, a % 100, abs(a), id < a from s order by id
select convert_tz('2020-01-01 00:00:00.5', '+00:00', '-03:30')

update s set a = b, v = b where id < 3
update s set a = '900:00:00' where id = 3
update s set a = a + interval 1 minute where id = 3
insert into s (id, b) values (1, null) on duplicate key update a = '1:1:1.5'
select * from s order by id
alter table s modify c time(1), add d time(2) not null default '1:00:00.129', add e time not null
alter table s rename column b to bb
alter table s modify a time(4)
select * from s order by id
create table copied as select id, a, bb, e from s
create table alike like s
create table child (id int primary key, b time(3), foreign key (b) references s (bb) on delete cascade)
insert into child values (1, '10:00:00.1244')
insert into child values (2, '10:00:00.125')
insert into alike select * from s
insert into copied (id, a, bb, e) select 9, a, a, bb from s where id = 1
select * from alike order by id
select * from copied order by id
set @t = (select bb from s where id = 1)
select id, @t from s where bb = @t
delete from s where id = 1
select * from child
select id from s where id <= str_to_date('21,5,2013', '%d,%m,%Y') order by id
