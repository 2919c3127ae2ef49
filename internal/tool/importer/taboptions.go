package importer

import "bytes"

// tabOptions gathers the signs that mysqldump --tab was given options which change how it writes rows. The dump does not record them,
// and with these three the lines still have the right number of fields, so their marks would be stored as part of the values.
// The options hold for a whole dump, so one line that contradicts an option rules it out for every file.
type tabOptions struct{ enclosed, endsWithCR, unescaped sign }

// sign is the evidence for one option.
type sign struct {
	first    Place // of a line that the option would explain
	ruledOut bool
}

func (s *sign) note(at Place, supports, contradicts bool) {
	if supports && s.first == (Place{}) {
		s.first = at
	}
	s.ruledOut = s.ruledOut || contradicts
}

// note looks at the record that r has read.
func (o *tabOptions) note(r *recordReader, at Place) {
	endsWithCR := bytes.HasSuffix(r.record, []byte("\r"))
	o.endsWithCR.note(at, endsWithCR, !endsWithCR)
	for i, f := range r.fields {
		if r.rawWidths[i] > 0 {
			continue
		}
		text := r.text(f)
		null := f.isBare() && string(text) == `\N`
		o.unescaped.note(at, string(text) == "NULL", null || f.escaped)
		if !o.enclosed.ruledOut {
			enclosed := len(text) >= 2 && (text[0] == '"' || text[0] == '\'') && text[len(text)-1] == text[0]
			o.enclosed.note(at, enclosed, !enclosed && !null && !bareNumber.Match(text))
		}
	}
}

// suspected returns a refusal if the rows suggest an option, and none of them rules it out.
func (o *tabOptions) suspected() error {
	for _, option := range []struct {
		sign
		shown, name string
	}{
		{o.endsWithCR, "every line ends with CR LF", "--lines-terminated-by"},
		{o.enclosed, "all the text is in quotes", "--fields-enclosed-by"},
		{o.unescaped, "a value is the word NULL, and no file has an escape", "--fields-escaped-by"},
	} {
		if option.first != (Place{}) && !option.ruledOut {
			return badInput(option.first, "%s, as if mysqldump was run with %s; dump again without that option, or give --escapes mysql if the values really are so", option.shown, option.name)
		}
	}
	return nil
}
