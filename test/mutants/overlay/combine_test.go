package overlay

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"lakemoor.example/crashcut/test/testutil"
)

func TestCombinationRunsOnlyTheSelectedVariant(t *testing.T) {
	directory := t.TempDir()
	for name, content := range map[string]string{"go.mod": "module example\n", "main.go": program} {
		if err := os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	t.Chdir(directory)
	combination := testutil.RequireValue(Combine(t.Context(), ".", map[string][]Edit{
		"greeting":  {{File: "main.go", Function: "getGreeting", Old: `"old"`, New: `"new"`}},
		"both":      {{File: "main.go", Function: "getGreeting", Old: `"old"`, New: "word"}, {File: "main.go", Old: `{ return "old" }`, New: "{ return word }"}, {File: "main.go", New: `var word = "added"`}},
		"no result": {{File: "main.go", Old: `" "`, New: `"-"`}},
		"signature": {{File: "main.go", Old: "getName() string", New: "getName() any"}},
	}))(t)
	if combination.GetExecutable("signature") != nil {
		t.Error("the combination has a variant that changes a signature")
	}
	for name, expected := range map[string]string{"greeting": "new old", "both": "added added", "no result": "old-old"} {
		path := filepath.Join(directory, name)
		if err := os.WriteFile(path, combination.GetExecutable(name), 0o700); err != nil {
			t.Fatal(err)
		}
		if output, err := exec.Command(path).CombinedOutput(); string(output) != expected || err != nil {
			t.Errorf("variant %s printed %q with the error %v, expected %q", name, output, err, expected)
		}
	}
}
