package sourcetext

import "testing"

func TestIndirectWritesChangeTheCheck(t *testing.T) {
	formatCheck := func(statements string) string {
		return parseSample("def run", statements+"\ndef run").IncludeIndirectWrites().FormatReachableCode("check")
	}
	for _, test := range []struct {
		declarations, statement string
		changesCheck            bool
	}{
		{"def add(size): SIZES.append(size)", "add(3)", true},
		{"def add(size): SIZES.append(size)", "def other(ignored = add(3)): pass", true},
		{"", "ignored = SIZES.pop()", true},
		{"alias = SIZES", "alias[0] = 5", true},
		{"remove = SIZES.pop", "remove()", true},
		{"lists = []\ndef register(value): lists.append(value)\nignored = register(SIZES)", "lists[0].pop()", true},
		{"", "count = len(SIZES)", false},
		{"paths = []\ndef add(path): paths.append(path)", "add('/a')", false},
	} {
		if isChanged := formatCheck(test.declarations) != formatCheck(test.declarations+"\n"+test.statement); isChanged != test.changesCheck {
			t.Errorf("%+v: isChanged = %t", test, isChanged)
		}
	}
}

func TestOmitFileChangesKeepsAssertions(t *testing.T) {
	formatCheck := func(statement string) string {
		return parseSample("    if read_size", "    "+statement+"\n    if read_size").OmitFileChanges().IncludeIndirectWrites().FormatReachableCode("check")
	}
	for statement, changesCode := range map[string]bool{
		"io.fsync(io.open('/a'))": false, "for path in ['/']: io.fsync_dir(path)": false,
		"return": true, "io.close(io.open('/a'))": true, "if SIZES: fail('size')": true, "io.unlink(fail('size'))": true,
	} {
		if isChanged := formatCheck(statement) != formatCheck(""); isChanged != changesCode {
			t.Errorf("%s: isChanged = %t", statement, isChanged)
		}
	}
}

func TestUndocumentedCodeKeepsPrintStatements(t *testing.T) {
	expected := parseSample().FormatUndocumentedCode("check")
	for statement, changesCheck := range map[string]bool{`"""Text."""`: false, `print(io.read_file("/f"))`: true} {
		actual := parseSample("    if read_size", "    "+statement+"\n    if read_size").FormatUndocumentedCode("check")
		if (actual != expected) != changesCheck {
			t.Errorf("%s: changesCheck is not %t", statement, changesCheck)
		}
	}
}
