package terminal

import "testing"

func TestControlCharactersAreEscaped(t *testing.T) {
	const text = "é\x1b[2J\u009b\r\n\t"
	if actual, expected := EscapeText(text), `é\x1b[2J\u009b\r\n\t`; actual != expected {
		t.Errorf("EscapeText returned %q, expected %q", actual, expected)
	}
	if actual, expected := EscapeLines(text), `é\x1b[2J\u009b\r`+"\n\t"; actual != expected {
		t.Errorf("EscapeLines returned %q, expected %q", actual, expected)
	}
}
