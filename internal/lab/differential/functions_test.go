package differential

import "strings"

// These are the functions that applications commonly use. In each, @ stands for a column and # for a small number.
var (
	numberFunctions = list("sign(@)|floor(@)|ceil(@)|round(@)|round(@, 1)|truncate(@, 1)|coalesce(@, 0.5)|ifnull(@, #)|nullif(@, 1.499)|nullif(@, #)|" +
		"greatest(@, #)|least(@, 1.5)|if(id > 9, @, 2.5)|case when id > 9 then @ else # end|concat(@, 'x')|cast(@ as char)|lpad(@, 5, '0')")
	stringFunctions = list("left(@, #)|right(@, #)|substring(@, #)|substring(@, #, #)|insert(@, #, 1, 'xy')|lpad(@, 5, 'xy')|rpad(@, 2, 'x')|repeat(@, #)|reverse(@)|" +
		"replace(@, 'a', 'bb')|trim(leading 'a' from @)|trim(@)|locate('b', @)|locate('b', @, #)|instr(@, 'B')|length(@)|md5(@)")
	textFunctions = list("upper(@)|lower(@)|char_length(@)|concat(@, '-', id)|concat_ws('-', @, id)|coalesce(@, 'none')|substring_index(@, 'b', 1)|cast(@ as char(2))|" +
		"coalesce(@, 'x') = 'a'|concat(@, 'b') = 'ab'|case when id > 9 then @ else 'x' end = 'a'|json_unquote(json_extract(json_object('k', concat('', @, '!')), '$.k'))")
	dateFunctions = list("year(@)|month(@)|day(@)|hour(@)|minute(@)|second(@)|quarter(@)|dayofweek(@)|dayofyear(@)|week(@)|week(@, 1)|week(@, 2)|week(@, 3)|week(@, 6)|" +
		"date(@)|last_day(@)|monthname(@)|datediff(@, '2020-01-02')|timestampdiff(month, @, '2021-03-01')|date_format(@, '%Y-%m-%d %H:%i:%s %a %j')|extract(year_month from @)|" +
		"date_sub(@, interval 1 month)|date_sub(@, interval 1 week)|@ - interval 90 minute|left(@, 7)|concat(date(@), '!')|to_days(@)")
	timeFunctions = list("hour(@)|minute(@)|time_to_sec(@)|time(@)|concat(@, '!')|date_add(@, interval 90 minute)")
	jsonFunctions = list("json_length(@)|json_type(@)|json_depth(@)|json_keys(@)|json_extract(@, '$.a')|json_extract(@, '$.a', '$.b')|json_unquote(json_extract(@, '$.b[1]'))|" +
		"json_contains(@, '1')|json_contains_path(@, 'one', '$.b')|json_set(@, '$.z', id)|json_remove(@, '$.a')|json_merge_patch(@, '{\"a\": null}')|json_array_append(@, '$', id)")

	documents = list(`'{"a": 1, "b": [1, "x"]}'|'{"a": {"c": null}}'|'[1, 2]'|'{}'|null`)
)

func functionsOf(c *column) []string {
	switch {
	case c.family == numbers:
		return numberFunctions
	case c.family == dates:
		return dateFunctions
	case c.family == binaries:
		return stringFunctions
	case c.tag == "time":
		return timeFunctions
	case c.tag == "year":
		return list("@ + 1|concat(@, '')")
	}
	return append(stringFunctions, textFunctions...)
}

func (g *generator) call(functions []string, argument string) string {
	call := strings.ReplaceAll(pick(g.shape, functions), "@", argument)
	for strings.Contains(call, "#") {
		call = strings.Replace(call, "#", constant(pick(g.constants, list("-2|-1|0|1|2|3"))), 1)
	}
	return call
}

func (g *generator) functionQuery(t *table, c *column) statement {
	switch g.shape.IntN(6) {
	case 0:
		return query(false, "select id, %s from ‹%s› a", g.call(jsonFunctions, pick(g.constants, documents)), t.name)
	case 1:
		return query(false, "select * from (select id, %s x from ‹%s› a) d", g.call(functionsOf(c), c.name), t.name)
	case 2, 3:
		return query(false, "select id, %s from ‹%s› a", g.window(t, c), t.name)
	}
	return query(false, "select id, %s from ‹%s› a", g.call(functionsOf(c), c.name), t.name)
}

var frames = list("rows 1 preceding|rows between 2 preceding and 1 following|rows between current row and unbounded following|rows between unbounded preceding and 1 preceding")

// window ends an order with id wherever ties would leave the answer open.
func (g *generator) window(t *table, c *column) string {
	over, by := "", g.column(t)
	if g.oneIn(2) {
		over = "partition by " + g.column(t).name
	}
	over += " order by " + by.name + pick(g.shape, list("| desc"))
	function := strings.Replace(g.aggregate(c), "distinct ", "", 1)
	switch g.shape.IntN(6) {
	case 0:
		function = pick(g.shape, list("rank()|dense_rank()"))
	case 1:
		function, over = g.call(list("row_number()|ntile(3)|lag(@)|lead(@, 2)|first_value(@)|last_value(@)"), "id"), over+", id"
	case 2:
		function, over = g.call(list("count(@)|sum(id)|avg(id)"), c.name), over+", id "+pick(g.shape, frames)
	case 3:
		if by.tag == "int" || by.tag == "dec" {
			over += " range between 2 preceding and 1 following"
		}
	}
	return function + " over (" + over + ")"
}
