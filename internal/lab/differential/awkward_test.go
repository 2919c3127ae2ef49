package differential

// awkward is a value to try as an argument: as a constant, and from a column of the given type unless that is "".
type awkward struct{ constant, column string }

// anywhere are tried for every parameter, whatever it is meant for.
var anywhere = []awkward{
	{"null", "int"}, {"0", "int"}, {"1", "tinyint"}, {"-1", "smallint"}, {"3", "int unsigned"}, {"200", "int"}, {"-70000", "bigint"},
	{"9223372036854775807", "bigint"}, {"-9223372036854775808", "bigint"}, {"18446744073709551615", "bigint unsigned"},
	{"2.50", "decimal(6,2)"}, {"-1.5", "decimal(6,1)"}, {"0.049", "decimal(6,3)"}, {"123456789012345678901234.5", "decimal(30,1)"},
	{"2.5e0", "double"}, {"-3.7e0", "double"}, {"1e6", "double"}, {"1e30", "double"}, {"1e-20", "double"}, {"0.25e0", "float"},
	{"true", ""}, {"(1 = 0)", ""}, {"b'1000001'", "bit(8)"}, {"2021", "year"},
	{"''", "varchar(9)"}, {"' '", "varchar(9)"}, {"'abc'", "char(5)"}, {"'2'", "varchar(9)"}, {"' 2.7x'", "text"}, {"'-1e1'", "varchar(9)"},
	{"'Ünï çö€😀'", "varchar(20)"}, {"'a,b,,B'", "text"}, {`'it''s \\ "\n'`, "varchar(20)"},
	{"'b'", "enum('a', 'b')"}, {"'a,c'", "set('a', 'b', 'c')"}, {"binary 'aB'", "varbinary(9)"}, {"unhex('ff0080')", "blob"},
	{"cast('2024-02-29' as date)", "date"}, {"cast('2021-01-03 04:05:06' as datetime)", "datetime"},
	{"cast('1999-12-31 23:59:59.250' as datetime(3))", "datetime(3)"}, {"cast('-100:02:03' as time)", "time"}, {"cast('10:20:30.5' as time(1))", "time(1)"},
	{"'2020-12-31'", "varchar(30)"}, {"'2020-03-01 13:14:15.678'", "varchar(30)"},
}

// byKind are tried only for parameters of one kind.
var byKind = map[byte][]awkward{
	'd': constants("20200229", "200229", "20200229131415", "20200229131415.5", "'20200229'", "'200229131415'", "'2020-2-9 1:2:3'", "'99-12-31'", "'2020/02/09'",
		"'2020-02-09T10:11'", "'2021-02-29'", "'2020-13-01'", "'2020-01-01 24:00:00'", "'2020-01-31 junk'", "'0001-01-01'", "'0999-06-07'", "'1000-01-01'",
		"'9999-12-31 23:59:59'", "'2016-01-01'", "'2018-12-31'", "'2023-01-01 00:00:00'", "'2022-11-22 12:00:00'", "'1969-12-31 23:59:59'", "'0000-00-00'"),
	't': constants("101112", "1112", "-101112.5", "'101112'", "'10:11'", "'1 02:03:04'", "'838:59:59'", "'900:00:00'", "'10:61:00'", "'00:00:00'", "'12:00:00'",
		"'-00:00:01.5'", "20200229131415", "'25:00:00.000001'"),
	'n': constants("0.5", "-0.5", "1.005", "-0.001", "99.995", "0.5e0", "-0.2e0", "1e308", "4503599627370497e0", "-128", "255", "-2147483648", "'1e400'"),
	'i': constants("2", "-2", "4", "5", "7", "-5", "16", "-16", "36", "37", "64", "256", "730000", "4294967296"),
	's': constants("'ß'", "'ǆİ'", "'Abc abC'", "'  a '", "'ff'", "'0x1F'", "'Tymczak'", "'YWJj'", "'YW Jj\\nZA=='", "'YWJ'", "repeat('xy', 40)", "'10.0.5.9'", "'10.1'",
		"'256.1.1.1'", "'010.0.0.1'", "'::ffff:1.2.3.4'", "'fe80::1'", "'::1.2.3.4'", "'a\\0b\\Z'"),
}

func constants(all ...string) (values []awkward) {
	for _, constant := range all {
		values = append(values, awkward{constant: constant})
	}
	return values
}

// usual is what a parameter is given while another is varied.
var usual = map[byte]string{'d': "'2019-08-17 09:08:07'", 't': "'01:02:03'", 'n': "7.25", 'i': "2", 's': "'abcab'"}

// swept are calls, whose parameters are $d for a date, $t a time, $n a number, $i an integer and $s a string.
const swept = `
abs($n); acos($n); asin($n); atan($n); atan($n, $n); atan2($n, $n); ceil($n); ceiling($n); floor($n); cos($n); cot($n); sin($n); tan($n)
degrees($n); radians($n); exp($n); ln($n); log($n); log($n, $n); log10($n); log2($n); mod($n, $n); pow($n, $n); power($n, $i); sqrt($n); sign($n)
round($n); round($n, $i); round($n, -1); round(1250, -$i); truncate($n, $i); truncate($n, -1); format($n, $i); format($n, 1, 'de_DE'); rand($i)
bin($i); oct($i); hex($s); hex($n); conv($s, 16, 10); conv($n, 10, -2); conv('11', $i, 10); conv(77, 10, $i); bit_count($i); crc32($s)
$n + 1; 1 - $n; $n * 2; $n / 4; 7 / $n; $n div 2; $n % 4; 7 % $n; -$n; $i & 6; $i | 1; $i ^ 1; $i << 1; 1 << $i; $i >> 1
not $n; $n and 1; $n or 0; $n xor 1; $n is true; $n is false; case when $n then 1 else 0 end; if($n, 1, 0); isnull($s)
cast($n as signed); cast($n as unsigned); cast($n as decimal(12, 2)); cast($n as double); cast($s as char); cast($s as binary); cast($s as binary(4))
cast($d as date); cast($d as datetime); cast($d as datetime(6)); cast($t as time(1))
$n * $n; $n - $n; $n % $n; $n div $n; $s = 2; $s < 2.5; $s <= 2.5e0; $s = '2'; $s > c10; $s = c19; $s < c27; $s = c33; $s = c35; $s >= c37; $s = c43
$n in (1, 2, 3, 4, 5, 6, 7, 8, 2.5, null); $n between 1 and 3; $s like $s; case $n when 2 then 1 when '3' then 2 else 3 end; coalesce($n, c10); coalesce($d, c37)
hex(convert($s using utf16)); upper(binary $s); collation(concat($s, 'a')); coercibility($s); cast($n as decimal); c37 + interval $n second; c41 + interval $i minute
ifnull($s, 'x'); ifnull($n, 1); coalesce($n, 1.5); if(1, $n, 1); nullif($n, 1); nullif($s, 'abc'); greatest($n, 2); least($n, 2.5); greatest($s, 'b')
ascii($s); ord($s); bit_length($s); length($s); octet_length($s); char_length($s); character_length($s); char($i); char(65, $i)
concat($s, $s); concat_ws($s, $s, 'z'); elt($i, $s, $s); elt(1, $s); field($s, 'abc', '2', 'b'); field($n, 1, 2.5, 2); find_in_set($s, 'a,abc,2,,b'); find_in_set('b', $s)
export_set($i, 'y', 'n'); export_set(5, $s, $s, $s, $i); make_set($i, 'a', null, 'c'); make_set(3, $s, 'z')
insert($s, $i, $i, $s); instr($s, 'b'); instr('abc2', $s); locate('b', $s); locate($s, 'abc2', $i); left($s, $i); right($s, $i); lpad($s, 7, $s); rpad('ab', $i % 50, 'xy')
lower($s); lcase($s); upper($s); ucase($s); ltrim($s); rtrim($s); trim($s); trim(both $s from '2abc2'); reverse($s); repeat($s, 2); repeat('ab', $i % 9); space($i % 9)
mid($s, $i, $i); substr($s, $i); substring($s, $i, $i); substring_index($s, 'b', $i); substring_index('1,2.2,abc', $s, -1); replace($s, 'b', $s); replace('a2b', $s, 'x')
strcmp($s, 'abc'); quote($s); soundex($s); unhex($s); to_base64($s); from_base64($s); md5($s); sha($s); sha1($s); sha2($s, 256); sha2('a', $i)
uncompress(compress($s)); uncompressed_length(compress($s)); $s like '%2%'; 'abc' like $s
$s regexp '^[a2]'; regexp_instr($s, '[b2]'); regexp_substr($s, '[b-z0-9]+'); regexp_replace($s, '[b2]', 'X')
inet_aton($s); inet_ntoa($i); inet6_aton($s); inet6_ntoa(inet6_aton($s)); is_ipv4($s); is_ipv6($s); is_ipv4_compat(inet6_aton($s)); is_ipv4_mapped(inet6_aton($s))
date($d); day($d); dayname($d); dayofmonth($d); dayofweek($d); dayofyear($d); month($d); monthname($d); quarter($d); year($d); last_day($d); to_days($d); from_days($i)
week($d); week($d, 3); week('2021-01-03', $i); weekday($d); weekofyear($d); yearweek($d); yearweek($d, 1); yearweek('2021-01-03', $i); datediff($d, $d); timestamp($d); timestamp('2020-01-01', $t)
date_format($d, '%a %b %c %D %d %e %f %H %h %I %i %j %k %l %M %m %p %r %S %s %T %U %u %V %v %W %w %X %x %Y %y %% %q'); date_format('2020-01-02', $s)
date_add($d, interval $i day); date_sub($d, interval $i month); date_add($d, interval 1 year); date_add($d, interval $n second); $d + interval $i hour; $d - interval 1 quarter
adddate($d, $i); subdate($d, $i); date_add('2020-01-31', interval $s day_hour); date_add('2020-01-31', interval $t hour_second); date_add('2020-01-31', interval $n year_month)
timestampdiff(second, $d, $d); timestampdiff(day, $d, $d); timestampdiff(month, $d, $d); timestampdiff(year, $d, $d); timestampdiff(microsecond, $d, $d); timestampadd(week, $i, $d)
extract(year from $d); extract(quarter from $d); extract(week from $d); extract(year_month from $d); extract(day from $d); extract(day_second from $d); extract(hour from $t); extract(minute_microsecond from $t)
hour($t); minute($t); second($t); microsecond($t); time($t); time_to_sec($t); sec_to_time($n); timediff($t, $t); timediff($d, $d); time_format($t, '%H %h %i %s %f %p %T %r'); addtime($t, $t); subtime($d, $t)
maketime($i, $i, $n); makedate($i, $i); unix_timestamp($d); from_unixtime($n); from_unixtime($i, '%Y %j'); convert_tz($d, '+00:00', '+05:30')
str_to_date($d, '%Y-%m-%d'); str_to_date($d, '%Y-%m-%d %H:%i:%s'); str_to_date($t, '%H:%i:%s'); str_to_date($d, '%Y%m%d'); get_format(date, $s)
str_to_date(date_format($d, '%X %V %W'), '%X %V %W'); str_to_date(date_format($d, '%x%v %w'), '%x%v %w'); str_to_date(date_format($d, '%Y %u %a'), '%Y %u %a'); to_seconds($d)
sum($n); avg($n); avg($n) * 3; min($s); max($d); count($s); bit_and($i); bit_or($i); bit_xor($i); std($n); var_samp($n); group_concat($s, $n); group_concat(distinct $s)
json_quote($s); json_unquote($s); json_valid($s); json_array($n); json_object($s, 1); json_length($s); json_depth($s)
`
