package differential

import (
	"encoding/json"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/lab/simstore"
)

// documentGrammar lists what each <symbol> may stand for. Three things are left out. MySQL leaves the order of objects open.
// Its JSON_SEARCH copies a [last] into its answer. Its JSON_TABLE takes "" for the DOUBLE 0.
var documentGrammar = map[string]string{
	"<query>": `<made>; <made>; json_type(<made>); json_length(<made>); json_depth(<made>); json_unquote(<made>); json_pretty(<json>); json_length(<text>, '$<any>')
		json_contains(<text>, <text>); json_overlaps(<text>, <text>); json_contains_path(<text>, <which>, '$<any>', '$<any><leg>'); <value> member of (<json>)
		json_value(<text>, '$<leg>'); cast(<text> as json) = (<value>); cast(<text> as json) < (<plain>); cast(<made> as <cast>); <made> + 1
		* from json_table(<text>, '$<any>' columns (o for ordinality, x <column> path '$<any>', e int exists path '$<leg>')) t
		'<chars>' <collate> like '<wilds>'; '<chars>' <collate> like '<wilds>' escape <escape>; binary '<chars>' like '<wilds>'`,
	"<json>": `<text>; <text>; <text>; <made>`,
	"<made>": `json_extract(<json>, '$<any>'); json_extract(<json>, '$<any><any>', '$<leg>'); json_<change>(<json>, '$<leg>', <value>)
		json_<change>(<json>, '$<leg><leg>', <value>, '$<leg>', <value>); json_remove(<json>, '$<leg>'); json_remove(<json>, '$<leg><leg>'); json_keys(<json>); json_keys(<json>, '$<leg>')
		json_merge_patch(<json>, <json>); json_merge_patch(<text>, null, <text>); json_merge_preserve(<json>, <json>); json_array(<value>, <value>); json_object('a', <value>, 1, <value>)
		json_search(<json>, <which>, '<wilds>'); json_search(<json>, <which>, '%', '|', '$<first>')`,
	"<change>":  `set; insert; replace; array_append; array_insert`,
	"<which>":   `'one'; 'all'`,
	"<first>":   `.a; .b; ."a b"; .""; [0]; [0]; [1]; [5]`,
	"<leg>":     `<first>; <first>; <first>; [last]; [last-1]`,
	"<any>":     `; <leg>; <leg>; <leg>; .*; [*]; **.a; **[0]; [0 to 1]; [1 to last]`,
	"<value>":   `<plain>; <plain>; cast(<text> as json)`,
	"<plain>":   `1; null; 'a'; '[1]'; ''; 1.50; 1e0; -0.5; true; date '2020-01-02'; time '1:2:3'; timestamp '2020-01-02 03:04:05'; x'61'`,
	"<cast>":    `signed; unsigned; char; decimal(10, 2); double; date; time`,
	"<column>":  `int; varchar(3); json`,
	"<chars>":   `; <char>; <char><char>; <char><chars>`,
	"<char>":    `a; A; e; é; ß; s; İ; i; 😀; %; _; \\; \n; a b`,
	"<wilds>":   `; <wild>; <wild><wild>; <wild><wilds>`,
	"<wild>":    `%; %; _; _; <char>; \\%; \\_; |`,
	"<escape>":  `'|'; ''; '%'; '_'; 'a'`,
	"<collate>": `; ; collate utf8mb4_bin; collate utf8mb4_general_ci; collate utf8mb4_unicode_ci; collate utf8mb4_unicode_520_ci; collate utf8mb4_0900_as_cs`,
}

var symbol, alternative = regexp.MustCompile(`<[a-z]+>`), regexp.MustCompile(`[;\n]\s*`)

func derive(r *rand.Rand, text string) string {
	return symbol.ReplaceAllStringFunc(text, func(name string) string {
		if name != "<text>" {
			return derive(r, pick(r, alternative.Split(documentGrammar[name], -1)))
		}
		doc, _ := json.Marshal(drawDocument(r, 2))
		return "'" + strings.ReplaceAll(string(doc), `\`, `\\`) + "'"
	})
}

func drawDocument(r *rand.Rand, depth int) any {
	if depth == 0 || r.IntN(3) == 0 {
		return pick(r, []any{nil, true, false, 0, 1, -1, 1.5, json.Number("1.0"), json.Number("1e20"), 1<<53 + 1, uint64(1<<64 - 1), "a", "A", "a%", "", "é", "1", `a"\`, "\n"})
	}
	array, object := []any{}, map[string]any{}
	for range r.IntN(4) {
		array = append(array, drawDocument(r, depth-1))
		object[pick(r, []string{"a", "b", "A", "a b", "", "é"})] = array[len(array)-1]
	}
	return pick(r, []any{array, object})
}

func TestDocumentsAndWildcardsAreMySQLs(t *testing.T) {
	ours, theirs := &client{}, &client{}
	const names = "set names utf8mb4 collate utf8mb4_0900_ai_ci"
	theirs.connect(t, needMySQL(t), names)
	defer theirs.close()
	ours.connect(t, startVarve(t, simstore.NewMemory()).address, names)
	defer ours.close()
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		r := rand.New(rand.NewPCG(seed, 0))
		for range 1000 {
			s := statement{text: derive(r, "select <query>"), isQuery: true}
			got, want := ours.run(t.Context(), s), theirs.run(t.Context(), s)
			// MySQL takes a document's 2^64-1 for the DECIMAL -1, though not for the DOUBLE -1.
			wraps := got.text == "(99999999.99)" && want.text == "(-1)" && strings.Contains(s.text, "18446744073709551615")
			if got.text != want.text && !wraps {
				t.Errorf("%s\nVarve: %s (%v)\nMySQL: %s (%v)", s.text, got.text, got.err, want.text, want.err)
			}
		}
	}
}
