package value

import "fmt"

// checkForm checks that v has one of the forms that Type.Form describes.
func (t Type) checkForm(v Value) error {
	switch f := v.Form(); {
	case f == FormNull, f == t.Form():
	case f == FormBlob && t.Kind.CanBeLarge():
	case f == FormDocument && t.Kind == KindJSON:
	default:
		return fmt.Errorf("a %s cannot have a value of form %s", t.Kind, f)
	}
	return nil
}
