package overlay

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"lakemoor.example/crashcut/test/testutil"
)

func writeModule(t *testing.T) string {
	directory := t.TempDir()
	for name, content := range map[string]string{"go.mod": "module example\n", "main.go": program} {
		if err := os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return directory
}

func requireOutputs(t *testing.T, combination *Combination, outputs map[string]string) {
	for name, expected := range outputs {
		path := filepath.Join(t.TempDir(), name)
		if err := os.WriteFile(path, combination.GetExecutable(name), 0o700); err != nil {
			t.Fatal(err)
		}
		if output, err := exec.Command(path).CombinedOutput(); string(output) != expected || err != nil {
			t.Errorf("variant %s printed %q with the error %v, expected %q", name, output, err, expected)
		}
	}
}

func TestCombinationRunsOnlyTheSelectedVariant(t *testing.T) {
	t.Chdir(writeModule(t))
	combination := testutil.RequireValue(Combine(t.Context(), ".", map[string][]Edit{
		"greeting":  {{File: "main.go", Function: "getGreeting", Old: `"old"`, New: `"new"`}},
		"both":      {{File: "main.go", Function: "getGreeting", Old: `"old"`, New: "word"}, {File: "main.go", Old: `{ return "old" }`, New: "{ return word }"}, {File: "main.go", New: `var word = "added"`}},
		"no result": {{File: "main.go", Old: `" "`, New: `"-"`}},
		"signature": {{File: "main.go", Old: "getName() string", New: "getName() any"}},
	}))(t)
	if combination.GetExecutable("signature") != nil {
		t.Error("the combination has a variant that changes a signature")
	}
	requireOutputs(t, combination, map[string]string{"greeting": "new old", "both": "added added", "no result": "old-old"})
}

func TestVariantsFollowTheBaseEdits(t *testing.T) {
	t.Chdir(writeModule(t))
	combination := testutil.RequireValue(Combine(t.Context(), ".", map[string][]Edit{
		"word":     {{File: "word.go", Old: `"base"`, New: `"variant"`}},
		"space":    {{File: "main.go", Old: `" "`, New: `"-"`}},
		"new file": {{File: "other.go", New: "package main", IsNewFile: true}},
	}, Edit{File: "word.go", New: `package main; func getWord() string { return "base" }`, IsNewFile: true},
		Edit{File: "main.go", Function: "getGreeting", Old: `"old"`, New: "getWord()"}))(t)
	if combination.GetExecutable("new file") != nil {
		t.Error("the combination has a variant that adds a file")
	}
	requireOutputs(t, combination, map[string]string{"word": "variant old", "space": "base-old"})
}
