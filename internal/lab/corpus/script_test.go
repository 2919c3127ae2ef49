package corpus

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
)

// statement is one statement of a test file.
type statement struct {
	text     string
	line     int
	position int  // among the statements of its file
	repeated bool // it comes from a loop, and not from its first round
}

// id names a statement without quoting it, and still does if lines are added before it.
func (s statement) id() string { return fmt.Sprintf("%.4x", sha256.Sum256([]byte(s.text))) }

// script interprets as much of mysqltest's language as setting up tables needs: delimiters,
// variables, counted loops and included files. It passes over every other command.
type script struct {
	root       string
	delimiter  string
	variables  map[string]string
	repeating  bool
	statements []statement
}

const (
	maxRounds     = 1100 // of one loop
	maxStatements = 20_000
	maxIncludes   = 4 // one inside another
)

var (
	blockStart = regexp.MustCompile(`(?is)^(?:--\s*)?(if|while)\s*\((.*?)\)\s*\{`)
	hereText   = regexp.MustCompile(`(?is)^(?:--\s*)?(?:perl|write_file|append_file)\b.*?\n\s*(?:EOF|END_OF_\w+)\b`)
	variable   = regexp.MustCompile(`\$\w+`)
	inequality = regexp.MustCompile(`^(-?\d+)\s*(<=?|>=?)\s*(-?\d+)$`)
)

func readScript(root, name string) []statement {
	s := &script{root: root, delimiter: ";", variables: map[string]string{}}
	s.include(filepath.Join("main", name+".test"), 0)
	return s.statements
}

func (s *script) include(path string, depth int) {
	text, err := os.ReadFile(filepath.Join(s.root, path))
	if err == nil && depth <= maxIncludes {
		s.run(string(text), 0, depth, true)
	}
}

// run interprets text from an offset to the end of its block, and returns the offset after that.
// Unless it is live, it only finds that end.
func (s *script) run(text string, at, depth int, live bool) int {
	line, counted := 1, 0
	for len(s.statements) < maxStatements {
		rest := strings.TrimLeft(text[at:], " \t\r\n")
		at = len(text) - len(rest)
		line, counted = line+strings.Count(text[counted:at], "\n"), at
		firstLine, _, _ := strings.Cut(rest, "\n")
		if rest == "" {
			break
		} else if rest[0] == '}' {
			return at + 1
		} else if rest[0] == '#' {
			at += len(firstLine)
		} else if block := blockStart.FindStringSubmatch(rest); block != nil {
			body, wasRepeating := at+len(block[0]), s.repeating
			for round := 0; live && round < maxRounds && s.holds(block[2]) && (round == 0 || block[1] == "while"); round++ {
				s.repeating = wasRepeating || round > 0
				s.run(text, body, depth, true)
			}
			s.repeating = wasRepeating
			at = s.run(text, body, depth, false)
		} else if here := hereText.FindString(rest); here != "" {
			at += len(here)
		} else {
			command, length := strings.TrimPrefix(firstLine, "--"), len(firstLine)
			if !strings.HasPrefix(rest, "--") {
				command, length = s.untilDelimiter(rest)
			}
			at += length
			s.command(statement{text: strings.TrimSpace(command), line: line, repeated: s.repeating}, depth, live)
		}
	}
	return len(text)
}

func (s *script) untilDelimiter(text string) (command string, length int) {
	var quote byte
	quotes := !strings.HasPrefix(text, "echo")
	for i := 0; i < len(text); i++ {
		switch c := text[i]; {
		case quote != 0 && c == '\\':
			i++
		case quote == c:
			quote = 0
		case quote != 0:
		case strings.HasPrefix(text[i:], s.delimiter):
			return text[:i], i + len(s.delimiter)
		case c == '#' && i > 0 && text[i-1] <= ' ':
			comment, _, _ := strings.Cut(text[i:], "\n")
			if !strings.Contains(comment, s.delimiter) {
				i += len(comment)
			}
		case quotes && (c == '\'' || c == '"' || c == '`'):
			quote = c
		}
	}
	return text, len(text)
}

func (s *script) command(st statement, depth int, live bool) {
	word := firstWord(st.text)
	argument := strings.TrimSpace(st.text[min(len(word), len(st.text)):])
	switch {
	case word == "delimiter" && argument != "":
		s.delimiter = argument
	case !live:
	case word == "let":
		name, value, _ := strings.Cut(argument, "=")
		s.variables["$"+strings.Trim(name, "$ \t\n")] = s.expand(strings.TrimSpace(value))
	case word == "inc", word == "dec":
		n, _ := strconv.Atoi(s.variables[argument])
		s.variables[argument] = strconv.Itoa(n + map[string]int{"inc": 1, "dec": -1}[word])
	case word == "source" && !strings.HasSuffix(argument, ".test"): // another test runs by itself
		s.include(strings.TrimSuffix(argument, ";"), depth+1)
	case word == "eval":
		st.text = s.expand(argument)
		fallthrough
	default:
		st.position = len(s.statements)
		s.statements = append(s.statements, st)
	}
}

func (s *script) expand(text string) string {
	return variable.ReplaceAllStringFunc(text, func(name string) string { return s.variables[name] })
}

// holds knows a number, and an inequality of two. Anything else is false.
func (s *script) holds(condition string) bool {
	condition = strings.TrimSpace(s.expand(condition))
	if parts := inequality.FindStringSubmatch(condition); parts != nil {
		left, _ := strconv.Atoi(parts[1])
		right, _ := strconv.Atoi(parts[3])
		return left < right && parts[2][0] == '<' || left > right && parts[2][0] == '>' || left == right && len(parts[2]) == 2
	}
	n, _ := strconv.Atoi(condition)
	return n != 0
}

var word = regexp.MustCompile(`[\w\pL$]+`)

func firstWord(text string) string { return strings.ToLower(word.FindString(text)) }
