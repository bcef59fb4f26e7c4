package overlay

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

const program = `package main

func getGreeting() string {
	return "old"
}

func getName() string { return "old" }

func main() { print(getGreeting(), " ", getName()) }
`

func TestApplyRejectsAnEditWithoutOneMatch(t *testing.T) {
	for expected, edit := range map[string]Edit{
		`main.go: "\"old\"" occurs 2 times`:      {File: "main.go", Old: `"old"`},
		`main.go main: "\"old\"" occurs 0 times`: {File: "main.go", Function: "main", Old: `"old"`},
		"main.go has no function getAge":         {File: "main.go", Function: "getAge", Old: `"old"`},
	} {
		if _, err := edit.Apply(program); err == nil || !strings.HasPrefix(err.Error(), expected) {
			t.Errorf("error %v, expected %q", err, expected)
		}
	}
}

func TestBuildAppliesEditsOutsideTheWorkingTree(t *testing.T) {
	t.Chdir(t.TempDir())
	for name, content := range map[string]string{"go.mod": "module example\n", "main.go": program} {
		if err := os.WriteFile(name, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	outputPath := filepath.Join(t.TempDir(), "program")
	err := Build(t.Context(), ".", []Edit{
		{File: "main.go", Function: "getGreeting", Old: `{ return "old" }`, New: `{ return greeting }`},
		{File: "main.go", New: `const greeting = "new"`},
	}, outputPath)
	if err != nil {
		t.Fatal(err)
	}
	if output, err := exec.Command(outputPath).CombinedOutput(); err != nil || string(output) != "new old" {
		t.Errorf("output %q and error %v, expected \"new old\"", output, err)
	}
	if content, err := os.ReadFile("main.go"); err != nil || string(content) != program {
		t.Errorf("main.go is %q after the build (error %v), expected it unchanged", content, err)
	}
}
