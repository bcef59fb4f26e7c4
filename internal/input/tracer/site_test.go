package tracer

import (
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
