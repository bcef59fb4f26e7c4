package delta

import (
	"bytes"
	"cmp"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"lakemoor.example/crashcut/test/testutil"
)

func requireRoundTrip(t *testing.T, base *Base, content []byte) (patch []byte) {
	t.Helper()
	patch = base.AppendPatch(nil, content)
	var actual bytes.Buffer
	if err := base.ApplyPatch(&actual, patch); err != nil || !bytes.Equal(actual.Bytes(), content) {
		t.Fatalf("the patch gives %d bytes that differ from the %d of the content: %v", actual.Len(), len(content), err)
	}
	return patch
}

func TestPatchReproducesRandomEdits(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	generateBytes := func(maximumCount int) []byte {
		data, valueCount := make([]byte, random.IntN(maximumCount)), 1<<random.IntN(9)
		for index := range data {
			data[index] = byte(random.IntN(valueCount))
		}
		return data
	}
	for range 500 {
		base := NewBase(generateBytes(1 << random.IntN(20)))
		content := slices.Clone(base.content)
		for range random.IntN(30) {
			start := random.IntN(len(content) + 1)
			content = slices.Replace(content, start, min(len(content), start+random.IntN(6)), generateBytes(6)...)
		}
		// A damaged patch may give other content, which the caller detects, but no panic.
		patch := requireRoundTrip(t, base, content)
		patch[random.IntN(len(patch))] ^= 1 << random.IntN(8)
		_ = base.ApplyPatch(io.Discard, patch)
	}
}

func buildProgram(t *testing.T, statements string) []byte {
	t.Helper()
	directory := t.TempDir()
	source := "package main\nimport (\"fmt\"; \"os\"; \"strings\")\nfunc main() {" + statements + "}"
	build := exec.CommandContext(t.Context(), "go", "build", "-ldflags=-s -w", "-o", "program", "main.go")
	build.Dir = directory
	if err := cmp.Or(os.WriteFile(filepath.Join(directory, "main.go"), []byte(source), 0o600), build.Run()); err != nil {
		t.Fatal(err)
	}
	return testutil.RequireValue(os.ReadFile(filepath.Join(directory, "program")))(t)
}

func TestPatchOfARebuiltProgramIsSmall(t *testing.T) {
	base := NewBase(buildProgram(t, `fmt.Println(strings.Fields(os.Args[0]))`))
	content := buildProgram(t, `fmt.Println(strings.Fields(os.Args[0]), os.Chdir(strings.ToUpper(os.Args[1])))`)
	if patch := requireRoundTrip(t, base, content); len(patch) > len(content)/10 {
		t.Errorf("the patch has %d bytes, and the program %d", len(patch), len(content))
	}
}
