-- Twenty-two queries that ask what those of TPC-H ask. Each has a total order, so that answers can be compared.

-- 1. What has been billed, shipped and returned?
select l_returnflag, l_linestatus, sum(l_quantity), sum(l_extendedprice), sum(l_extendedprice * (1 - l_discount)),
  sum(l_extendedprice * (1 - l_discount) * (1 + l_tax)), avg(l_quantity), avg(l_extendedprice), avg(l_discount), count(*)
from lineitem where l_shipdate <= date '1998-12-01' - interval 90 day group by l_returnflag, l_linestatus order by 1, 2;

-- 2. Who in a region sells certain parts most cheaply?
select s_acctbal, s_name, n_name, p_partkey, p_mfgr, s_address, s_phone, s_comment
from part, supplier, partsupp, nation, region
where p_partkey = ps_partkey and s_suppkey = ps_suppkey and s_nationkey = n_nationkey and n_regionkey = r_regionkey
  and p_size = 15 and p_type like '%BRASS' and r_name = 'EUROPE'
  and ps_supplycost = (select min(ps_supplycost) from partsupp, supplier, nation, region
    where ps_partkey = p_partkey and s_suppkey = ps_suppkey and s_nationkey = n_nationkey and n_regionkey = r_regionkey and r_name = 'EUROPE')
order by s_acctbal desc, n_name, s_name, p_partkey limit 100;

-- 3. Which unshipped orders are worth most?
select l_orderkey, sum(l_extendedprice * (1 - l_discount)) worth, o_orderdate, o_shippriority
from customer, orders, lineitem
where c_custkey = o_custkey and l_orderkey = o_orderkey and c_mktsegment = 'BUILDING' and o_orderdate < date '1995-03-15' and l_shipdate > date '1995-03-15'
group by l_orderkey, o_orderdate, o_shippriority order by worth desc, o_orderdate, l_orderkey limit 10;

-- 4. How many orders of a quarter had a late item?
select o_orderpriority, count(*) from orders
where o_orderdate >= date '1993-07-01' and o_orderdate < date '1993-07-01' + interval 3 month
  and exists (select * from lineitem where l_orderkey = o_orderkey and l_commitdate < l_receiptdate)
group by o_orderpriority order by 1;

-- 5. How much did each nation of a region sell to itself?
select n_name, sum(l_extendedprice * (1 - l_discount)) worth
from customer, orders, lineitem, supplier, nation, region
where c_custkey = o_custkey and l_orderkey = o_orderkey and l_suppkey = s_suppkey and c_nationkey = s_nationkey and s_nationkey = n_nationkey
  and n_regionkey = r_regionkey and r_name = 'ASIA' and o_orderdate >= date '1994-01-01' and o_orderdate < date '1994-01-01' + interval 1 year
group by n_name order by worth desc;

-- 6. What did some discounts cost?
select sum(l_extendedprice * l_discount) from lineitem
where l_shipdate >= date '1994-01-01' and l_shipdate < date '1994-01-01' + interval 1 year and l_discount between 0.06 - 0.01 and 0.06 + 0.01 and l_quantity < 24;

-- 7. How much did two nations trade?
select seller, buyer, shipped, sum(worth) from (
  select a.n_name seller, b.n_name buyer, extract(year from l_shipdate) shipped, l_extendedprice * (1 - l_discount) worth
  from supplier, lineitem, orders, customer, nation a, nation b
  where s_suppkey = l_suppkey and o_orderkey = l_orderkey and c_custkey = o_custkey and s_nationkey = a.n_nationkey and c_nationkey = b.n_nationkey
    and (a.n_name = 'FRANCE' and b.n_name = 'GERMANY' or a.n_name = 'GERMANY' and b.n_name = 'FRANCE')
    and l_shipdate between date '1995-01-01' and date '1996-12-31') trade
group by seller, buyer, shipped order by 1, 2, 3;

-- 8. What share of a region's market for a part does one nation have?
select placed, sum(case when seller = 'BRAZIL' then worth else 0 end) / sum(worth) from (
  select extract(year from o_orderdate) placed, l_extendedprice * (1 - l_discount) worth, b.n_name seller
  from part, supplier, lineitem, orders, customer, nation a, nation b, region
  where p_partkey = l_partkey and s_suppkey = l_suppkey and l_orderkey = o_orderkey and o_custkey = c_custkey and c_nationkey = a.n_nationkey
    and a.n_regionkey = r_regionkey and s_nationkey = b.n_nationkey and r_name = 'AMERICA' and p_type = 'ECONOMY ANODIZED STEEL'
    and o_orderdate between date '1995-01-01' and date '1996-12-31') market
group by placed order by placed;

-- 9. What profit do some parts make, by nation and year?
select seller, placed, sum(profit) from (
  select n_name seller, extract(year from o_orderdate) placed, l_extendedprice * (1 - l_discount) - ps_supplycost * l_quantity profit
  from part, supplier, lineitem, partsupp, orders, nation
  where s_suppkey = l_suppkey and ps_suppkey = l_suppkey and ps_partkey = l_partkey and p_partkey = l_partkey and o_orderkey = l_orderkey
    and s_nationkey = n_nationkey and p_name like '%green%') sales
group by seller, placed order by seller, placed desc;

-- 10. Who returned most in a quarter?
select c_custkey, c_name, sum(l_extendedprice * (1 - l_discount)) worth, c_acctbal, n_name, c_address, c_phone, c_comment
from customer, orders, lineitem, nation
where c_custkey = o_custkey and l_orderkey = o_orderkey and c_nationkey = n_nationkey and l_returnflag = 'R'
  and o_orderdate >= date '1993-10-01' and o_orderdate < date '1993-10-01' + interval 3 month
group by c_custkey, c_name, c_acctbal, c_phone, n_name, c_address, c_comment order by worth desc, c_custkey limit 20;

-- 11. Which parts are much of a nation's stock?
select ps_partkey, sum(ps_supplycost * ps_availqty) stock from partsupp, supplier, nation
where ps_suppkey = s_suppkey and s_nationkey = n_nationkey and n_name = 'GERMANY'
group by ps_partkey
having sum(ps_supplycost * ps_availqty) > (select sum(ps_supplycost * ps_availqty) * 0.002 from partsupp, supplier, nation
  where ps_suppkey = s_suppkey and s_nationkey = n_nationkey and n_name = 'GERMANY')
order by stock desc, ps_partkey;

-- 12. Do cheap ways of shipping make urgent orders late?
select l_shipmode, sum(case when o_orderpriority = '1-URGENT' or o_orderpriority = '2-HIGH' then 1 else 0 end),
  sum(case when o_orderpriority <> '1-URGENT' and o_orderpriority <> '2-HIGH' then 1 else 0 end)
from orders, lineitem
where o_orderkey = l_orderkey and l_shipmode in ('MAIL', 'SHIP') and l_commitdate < l_receiptdate and l_shipdate < l_commitdate
  and l_receiptdate >= date '1994-01-01' and l_receiptdate < date '1994-01-01' + interval 1 year
group by l_shipmode order by 1;

-- 13. How many customers have each number of orders?
select placed, count(*) customers from (
  select c_custkey, count(o_orderkey) placed from customer left join orders on c_custkey = o_custkey and o_comment not like '%special%requests%'
  group by c_custkey) counted
group by placed order by customers desc, placed desc;

-- 14. What share of a month's sales was promoted?
select 100.00 * sum(case when p_type like 'PROMO%' then l_extendedprice * (1 - l_discount) else 0 end) / sum(l_extendedprice * (1 - l_discount))
from lineitem, part where l_partkey = p_partkey and l_shipdate >= date '1995-09-01' and l_shipdate < date '1995-09-01' + interval 1 month;

-- 15. Who sold most in a quarter?
with sold (seller, worth) as (
  select l_suppkey, sum(l_extendedprice * (1 - l_discount)) from lineitem
  where l_shipdate >= date '1996-01-01' and l_shipdate < date '1996-01-01' + interval 3 month group by l_suppkey)
select s_suppkey, s_name, s_address, s_phone, worth from supplier, sold where s_suppkey = seller and worth = (select max(worth) from sold) order by 1;

-- 16. How many suppliers, of whom nobody has complained, have each kind of part?
select p_brand, p_type, p_size, count(distinct ps_suppkey) sellers from partsupp, part
where p_partkey = ps_partkey and p_brand <> 'Brand#45' and p_type not like 'MEDIUM POLISHED%' and p_size in (49, 14, 23, 45, 19, 3, 36, 9)
  and ps_suppkey not in (select s_suppkey from supplier where s_comment like '%Customer%Complaints%')
group by p_brand, p_type, p_size order by sellers desc, 1, 2, 3;

-- 17. What would be lost by refusing small orders of some parts?
select sum(l_extendedprice) / 7.0 from lineitem, part
where p_partkey = l_partkey and p_brand = 'Brand#23' and p_container = 'MED BOX'
  and l_quantity < (select 0.2 * avg(l_quantity) from lineitem where l_partkey = p_partkey);

-- 18. Who placed the largest orders?
select c_name, c_custkey, o_orderkey, o_orderdate, o_totalprice, sum(l_quantity) from customer, orders, lineitem
where c_custkey = o_custkey and o_orderkey = l_orderkey and o_orderkey in (select l_orderkey from lineitem group by l_orderkey having sum(l_quantity) > 280)
group by c_name, c_custkey, o_orderkey, o_orderdate, o_totalprice order by o_totalprice desc, o_orderdate, o_orderkey limit 100;

-- 19. What did three kinds of part earn, when flown and handed over in person?
select sum(l_extendedprice * (1 - l_discount)) from lineitem, part
where (p_partkey = l_partkey and p_brand = 'Brand#12' and p_container in ('SM CASE', 'SM BOX', 'SM PACK', 'SM PKG') and p_size between 1 and 5
    and l_quantity >= 1 and l_quantity <= 1 + 10 and l_shipmode in ('AIR', 'REG AIR') and l_shipinstruct = 'DELIVER IN PERSON')
  or (p_partkey = l_partkey and p_brand = 'Brand#23' and p_container in ('MED BAG', 'MED BOX', 'MED PKG', 'MED PACK') and p_size between 1 and 10
    and l_quantity >= 10 and l_quantity <= 10 + 10 and l_shipmode in ('AIR', 'REG AIR') and l_shipinstruct = 'DELIVER IN PERSON')
  or (p_partkey = l_partkey and p_brand = 'Brand#34' and p_container in ('LG CASE', 'LG BOX', 'LG PACK', 'LG PKG') and p_size between 1 and 15
    and l_quantity >= 20 and l_quantity <= 20 + 10 and l_shipmode in ('AIR', 'REG AIR') and l_shipinstruct = 'DELIVER IN PERSON');

-- 20. Who in a nation has too much of some parts?
select s_name, s_address from supplier, nation
where s_nationkey = n_nationkey and n_name = 'CANADA' and s_suppkey in (
  select ps_suppkey from partsupp where ps_partkey in (select p_partkey from part where p_name like 'forest%')
    and ps_availqty > (select 0.5 * sum(l_quantity) from lineitem
      where l_partkey = ps_partkey and l_suppkey = ps_suppkey and l_shipdate >= date '1994-01-01' and l_shipdate < date '1994-01-01' + interval 1 year))
order by s_name;

-- 21. Who alone kept orders waiting?
select s_name, count(*) delays from supplier, lineitem late, orders, nation
where s_suppkey = late.l_suppkey and o_orderkey = late.l_orderkey and s_nationkey = n_nationkey and n_name = 'SAUDI ARABIA'
  and o_orderstatus = 'F' and late.l_receiptdate > late.l_commitdate
  and exists (select * from lineitem other where other.l_orderkey = late.l_orderkey and other.l_suppkey <> late.l_suppkey)
  and not exists (select * from lineitem other where other.l_orderkey = late.l_orderkey and other.l_suppkey <> late.l_suppkey and other.l_receiptdate > other.l_commitdate)
group by s_name order by delays desc, s_name limit 100;

-- 22. Where are the rich customers who have never ordered?
select country, count(*), sum(c_acctbal) from (
  select substring(c_phone from 1 for 2) country, c_acctbal from customer
  where substring(c_phone from 1 for 2) in ('13', '31', '23', '29', '30', '18', '17')
    and c_acctbal > (select avg(c_acctbal) from customer where c_acctbal > 0.00 and substring(c_phone from 1 for 2) in ('13', '31', '23', '29', '30', '18', '17'))
    and not exists (select * from orders where o_custkey = c_custkey)) idle
group by country order by country;
