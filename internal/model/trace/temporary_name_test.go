package trace

import "testing"

func TestSplitRandomName(t *testing.T) {
	for filePath, expected := range map[string]string{
		"/journal.5r_qxzdu": "5r_qxzdu", "/a/tmpab12cd34.tar.gz": "ab12cd34", "/.state.Ab3xYz": "Ab3xYz", "/directory/lock": "",
	} {
		if prefix, random, suffix := SplitRandomName(filePath); random != expected || prefix+random+suffix != filePath {
			t.Errorf("%s has the parts %q, %q and %q, expected %q as the second", filePath, prefix, random, suffix, expected)
		}
	}
}
