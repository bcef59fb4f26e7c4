package oracle

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/stripefs/workload"
)

// generateRacingScript returns ranks that change and read the same few paths, with barriers between some of their calls.
func generateRacingScript(random *rand.Rand) string {
	paths := []string{"/a", "/b", "/d", "/d/a", "/d/b", "/e", "/e/a", "/d/../a", "/d/", "/"}
	calls := []string{
		"io.create, PATH", "io.mkdir, PATH", "io.unlink, PATH", "io.rmdir, PATH", "io.rename, PATH, PATH", "reopen, io, files, PATH",
		"recreate, io, files, PATH",
		"io.write, FILE, NUMBER, DATA", "io.write, FILE, NUMBER, DATA", "io.write, FILE, NUMBER, DATA", "io.truncate, FILE, NUMBER", "io.close, FILE",
		"io.read, FILE, NUMBER, NUMBER", "io.read, FILE, 0, 20000", "io.read_file, PATH", "io.size, PATH", "io.exists, PATH", "io.list_dir, PATH",
	}
	var text strings.Builder
	text.WriteString(`ranks = 3
def reopen(io, files, path):
    files[0] = io.open(path)
def recreate(io, files, path):
    files[1] = io.create(path)
def setup(io):
    io.mkdir("/d")
    for path in ("/a", "/d/a"):
        io.write(io.create(path, stripe_size = 4096), 0, "0" * 5000)
def run(io, rank):
    files = [io.open("/a"), io.open("/d/a")]
    io.barrier()
`)
	for index := range 40 {
		if random.IntN(4) == 0 {
			text.WriteString("    io.barrier()\n")
		}
		if random.IntN(20) == 0 {
			fmt.Fprintf(&text, "    io.attempt(io.checkpoint, %q, %d, \"data\", keep = 1)\n", paths[random.IntN(len(paths))], index)
		}
		arguments := strings.Split(calls[random.IntN(len(calls))], ", ")
		for position, argument := range arguments {
			switch argument {
			case "PATH":
				arguments[position] = fmt.Sprintf("%q", paths[random.IntN(len(paths))])
			case "FILE":
				arguments[position] = fmt.Sprintf("files[%d]", random.IntN(2))
			case "NUMBER":
				arguments[position] = fmt.Sprint(random.IntN(5) * 2500)
			case "DATA":
				arguments[position] = fmt.Sprintf(`"%02d" * 2500`, index)
			}
		}
		fmt.Fprintf(&text, "    if rank == %d or %d == 0:\n        io.attempt(%s)\n", random.IntN(3), random.IntN(4), strings.Join(arguments, ", "))
	}
	return text.String()
}

func TestUnchangedBuildHasNoWrongResult(t *testing.T) {
	t.Parallel()
	for seed := range uint64(300) {
		text := generateRacingScript(rand.New(rand.NewPCG(seed, 0)))
		script, err := workload.LoadScript(t.Context(), trace.Workload{Main: "race.star", Files: map[string][]byte{"race.star": []byte(text)}})
		if err != nil {
			t.Fatal(err)
		}
		recorded, err := workload.Record(t.Context(), script, workload.Options{Seed: seed})
		if err != nil {
			t.Fatalf("seed %d: %v\n%s", seed, err, text)
		}
		if index := slices.IndexFunc(recorded.Calls, func(call trace.Call) bool { return call.Name == workload.WrongResultCall }); index >= 0 {
			call := recorded.Calls[index]
			t.Fatalf("seed %d, line %d: expected %s, found %s\n%s", seed, recorded.Sites[call.Site].Line, call.NewPath, call.Data, text)
		}
	}
}
