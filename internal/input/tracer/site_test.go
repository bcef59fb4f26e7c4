package tracer

import (
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/test/testutil"
)

func TestStackNamesTheCallerOfTheLibrary(t *testing.T) {
	testutil.RequirePrograms(t, "cc")
	const source = "#include <fcntl.h>\nvoid H5Fcreate(void) { creat(\"f\", 0644); }\nvoid save(void) {\n\tH5Fcreate();\n}\nint main(void) { save(); }\n"
	directory, programPath := t.TempDir(), filepath.Join(t.TempDir(), "model")
	requireSuccess(os.WriteFile(programPath+".c", []byte(source), 0o644))
	requireSuccess(exec.Command("cc", "-g", "-o", programPath, programPath+".c").Run())
	recorded, err := Record(t.Context(), Options{
		Servers: []Server{{trace.Server{Name: "a", Model: trace.DefaultModel, SectorSize: 4096}, directory}},
		Command: []string{programPath}, WorkingDirectory: directory, RecordsStacks: true, Limits: DefaultLimits,
	})
	if err != nil {
		t.Fatal(err)
	}
	if frames := recorded[0].Sites[0].ListFrames(); frames[0] != (trace.Site{Function: "save", File: "model.c", Line: 4}) || len(frames) != 2 {
		t.Errorf("frames %+v, expected save at model.c:4 and main", frames)
	}
}

func TestStackNamesTheLineOfAPythonProgram(t *testing.T) {
	const program = `import os, pathlib, threading
def save(name):
    pathlib.Path(name).touch()
def descend(depth):
    if depth: descend(depth - 1)
    if depth == 40: os.mkdir("a/returned")
save("a/main")
thread = threading.Thread(target=save, args=["a/thread"]); thread.start(); thread.join()
descend(40)
if os.fork() == 0:
    os.mkdir("a/child"); os._exit(0)
os.wait()
`
	options := prepareOptions(t, "", getPythonCommand(t, "")[0], "-B", "model.py")
	options.RecordsStacks = true
	options.MaxRerunCount = 0
	requireSuccess(os.WriteFile(filepath.Join(options.WorkingDirectory, "model.py"), []byte(program), 0o644))
	recorded := testutil.RequireValue(Record(t.Context(), options))(t)[0]
	actual := map[string]string{}
	for _, event := range recorded.Events {
		for _, frame := range recorded.Sites[event.Site].ListFrames() {
			actual[event.Path] += fmt.Sprintf("%s %s:%d;", frame.Function, frame.File, frame.Line)
		}
	}
	expected := map[string]string{
		"/main": "save model.py:3;<module> model.py:7;", "/thread": "save model.py:3;",
		"/returned": "descend model.py:6;<module> model.py:9;", "/child": "<module> model.py:11;",
	}
	if !maps.Equal(actual, expected) {
		t.Errorf("the stacks are %q, expected %q", actual, expected)
	}
}
