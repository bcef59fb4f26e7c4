package schedules

import (
	"fmt"
	"math/rand/v2"
	"strings"

	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/stripefs/workload"
)

func selectValue[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

// generateOptions cycles through all pairs of models.
func generateOptions(random *rand.Rand, seed uint64) workload.Options {
	models := persistence.GetModelNames()
	count := uint64(len(models))
	return workload.Options{
		MetadataModel: models[seed%count], StorageModel: models[(seed+seed/count)%count],
		SectorSize: selectValue(random, 2048, 4096, 4096), Seed: seed, ExecutionLimit: 4,
	}
}

// callGenerator returns an expression with a few calls. step makes its data unique.
type callGenerator func(random *rand.Rand, step int) string

// generateDataCall changes or syncs the handle "file", mostly at unaligned offsets.
func generateDataCall(random *rand.Rand, step int) string {
	offset := selectValue(random, 0, 0, 30, 60, 100, 110, 150, 4000, 4096, 4200, 8192)
	switch random.IntN(9) {
	case 0, 1:
		return fmt.Sprintf("io.truncate(file, %d)", offset)
	case 2, 3:
		return "io.fsync(file)"
	}
	unique := string(rune('A' + step))
	letter := selectValue(random, unique, unique, unique, unique, unique, "o", "\x00")
	return fmt.Sprintf("io.write(file, %d, %q * %d)", offset, letter, selectValue(random, 10, 10, 40, 50, 200, 4096))
}

// generateNameCall creates, moves, removes or syncs a file or a directory.
func generateNameCall(random *rand.Rand, step int) string {
	selectDirectory := func() string { return selectValue(random, "/a", "/b", "/b", "/c", "/c", "/a/d", "/b/d") }
	selectFile := func() string {
		return selectValue(random, "/x", "/a/x", "/a/x", "/a/y", "/a/y", "/a/z", "/b/x", "/b/x", "/c/x", "/a/d/x")
	}
	switch random.IntN(14) {
	case 0, 1:
		return fmt.Sprintf("io.mkdir(%q)", selectDirectory())
	case 2:
		return fmt.Sprintf("io.rmdir(%q)", selectDirectory())
	case 3:
		return fmt.Sprintf("io.fsync_dir(%q)", selectValue(random, selectDirectory(), "/", "/a"))
	case 4:
		return fmt.Sprintf("io.rename(%q, %q)", selectDirectory(), selectDirectory())
	case 5:
		return fmt.Sprintf("io.unlink(%q)", selectFile())
	case 6:
		return fmt.Sprintf("io.fsync(io.open(%q))", selectFile())
	case 7:
		return fmt.Sprintf("io.create(%q)", selectFile())
	case 8, 9:
		return fmt.Sprintf(`io.write(io.create(%q), 0, "%c")`, selectFile(), 'A'+step)
	}
	return fmt.Sprintf("io.rename(%q, %q)", selectFile(), selectFile())
}

// generateDirectoryCall reuses a few names in the directory of the handle "file", and changes the size of that file.
func generateDirectoryCall(random *rand.Rand, step int) string {
	selectFile := func() string { return selectValue(random, "/a/x", "/a/y", "/a/y", "/a/z") }
	rename, create := fmt.Sprintf("io.rename(%q, %q)", selectFile(), selectFile()), fmt.Sprintf("io.create(%q)", selectFile())
	write := fmt.Sprintf(`io.write(file, %d, "%c")`, 5000+random.IntN(4), 'A'+step)
	unlink := fmt.Sprintf("io.unlink(%q)", selectFile())
	return selectValue(random, rename, rename, rename, create, create, unlink, write, write, "io.fsync(file)")
}

// generateDependentCall makes a call that often depends on whether a read has seen the call of another rank.
func generateDependentCall(random *rand.Rand, step int) string {
	name := selectValue(random, "/a/y", "/a/y", "/b/y")
	call := selectValue(random, fmt.Sprintf("io.create(%q)", name), fmt.Sprintf(`io.rename("/a/x", %q)`, name),
		fmt.Sprintf(`io.mkdir("/a/%d")`, step), `io.fsync_dir("/a")`, `io.fsync_dir("/b")`, "io.fsync(file)", "io.fsync(file)",
		fmt.Sprintf(`io.write(file, 4090, "%c" * %d)`, 'A'+step, selectValue(random, 4, 12, 1000)),
		fmt.Sprintf(`io.write(file, io.size("/a/file"), "%c")`, 'A'+step), "io.truncate(file, 4092)")
	condition := selectValue(random, "True", "True", "True", `io.exists("/a/y")`, `not io.exists("/a/x")`,
		`io.size("/a/file") not in (0, 100, 4096, 5000)`, `str(io.read_file("/a/file", 4090, 1)).isupper()`)
	return condition + " and " + call
}

// generateScript returns a script whose ranks make stepCount calls, some of which race or fail.
func generateScript(random *rand.Rand, stepCount int, generateCall callGenerator) string {
	var source strings.Builder
	rank, rankCount := 0, selectValue(random, 1, 2, 2, 3, 3)
	fmt.Fprintf(&source, `ranks = %d
def setup(io):
  [io.mkdir(path) for path in %s]
  [io.write(io.create(path), 0, path) for path in ["/x", "/a/x", "/b/x"]]
  io.write(io.create("/a/file", stripe_count=%d, stripe_size=4096), 0, "o" * %d)
def run(io, rank):
  file = io.open("/a/file")
  io.barrier()
`, rankCount, selectValue(random, `["/a", "/b", "/a/d"]`, `["/a", "/a/d", "/b"]`, `["/b", "/a", "/a/d"]`),
		1+random.IntN(2), selectValue(random, 0, 100, 100, 4096, 5000))
	for step := range stepCount {
		if random.IntN(5) < 2 {
			if rank = random.IntN(rankCount); random.IntN(3) == 0 {
				source.WriteString("  io.barrier()\n")
			}
		}
		fmt.Fprintf(&source, "  if rank == %d: io.attempt(lambda: %s)\n", rank, generateCall(random, step))
	}
	return source.String()
}

// scriptFamilies are the generators of the differential tests.
var scriptFamilies = map[string]func(*rand.Rand) string{
	"data":      func(random *rand.Rand) string { return generateScript(random, 5, generateDataCall) },
	"names":     func(random *rand.Rand) string { return generateScript(random, 9, generateNameCall) },
	"directory": func(random *rand.Rand) string { return generateScript(random, 8, generateDirectoryCall) },
	"dependent": func(random *rand.Rand) string { return generateScript(random, 6, generateDependentCall) },
	"commuting": func(random *rand.Rand) string { return generateWorkload(random, 2, 1).script },
}
