package input

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/model/trace"
)

func writeFiles(t *testing.T, files map[string]string) {
	t.Chdir(t.TempDir())
	for name, content := range files {
		if err := os.MkdirAll(filepath.Dir(name), 0o700); err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(name, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
}

func listNames(sources []Source) (names []string) {
	for _, source := range sources {
		names = append(names, source.Name)
	}
	return names
}

func TestDirectoryOmitsModulesAndOtherFiles(t *testing.T) {
	writeFiles(t, map[string]string{
		"d/main v1.2.star": "\uFEFFload('helper.star', 'save')\r\nload('twin.star', 'check')\r\nwhile False:\r\n  pass\r\ndef run(io, rank): pass\r\n",
		"d/helper.star":    "def save(io): pass\n",
		"d/twin.star":      "def run(io, rank): pass\ndef check(io): pass\n",
		"d/typo.star":      "def rnu(io, rank): pass\n",
		"d/invalid.star":   "def (",
		"d/old.TRACE":      "", "d/notes.txt": "", "d/._main.star": "", "d/nested/deep.star": "",
	})
	sources, failures := ListSources([]string{"d"}, 0, 1)
	if expected := []string{"invalid", "main v1.2", "old", "twin", "typo"}; len(failures) > 0 || !slices.Equal(listNames(sources), expected) {
		t.Errorf("names = %q, %v; expected %q", listNames(sources), failures, expected)
	}
}

func TestSeedsApplyToWorkloadsOnly(t *testing.T) {
	writeFiles(t, map[string]string{"a.star": "", "b.trace": ""})
	sources, _ := ListSources([]string{"a.star", "b.trace"}, 7, 2)
	if expected := []string{"a.seed7", "a.seed8", "b"}; !slices.Equal(listNames(sources), expected) || sources[1].Seed != 8 {
		t.Errorf("sources = %+v, expected %q", sources, expected)
	}
}

func TestInvalidArgumentsDoNotStopTheOthers(t *testing.T) {
	writeFiles(t, map[string]string{"a.star": "", "b.jsonl": "", "c.txt": "", "empty/notes.txt": ""})
	sources, failures := ListSources([]string{"absent.star", "b.jsonl", "a.star", "c.txt", "empty"}, 0, 1)
	expected := []string{"absent.star: no such file", "b.jsonl: a JSON Lines trace", "c.txt: expected a .star", "empty: the directory has no"}
	if len(sources) != 1 || !slices.EqualFunc(failures, expected, func(err error, prefix string) bool { return strings.HasPrefix(err.Error(), prefix) }) {
		t.Errorf("sources = %+v, errors = %q", sources, failures)
	}
}

func TestExtractWorkloadStaysInItsDirectory(t *testing.T) {
	directory := t.TempDir()
	recorded := &trace.Trace{Workload: trace.Workload{Main: "../a.star", Files: map[string][]byte{"../a.star": []byte("def run(): pass")}}}
	if _, _, err := ExtractWorkload(recorded, filepath.Join(directory, "workload")); err == nil {
		t.Error("a name outside the directory was accepted")
	}
	if entries, _ := os.ReadDir(directory); len(entries) > 0 {
		t.Errorf("%s was written", entries[0].Name())
	}
}
