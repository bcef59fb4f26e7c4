package differential

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
)

// generator writes a random script. Its calls are valid in the order in which it draws them. Ranks
// that no barrier separates may run them in another order, and the recording may then fail.
type generator struct {
	random     *rand.Rand
	sectorSize int
	rankCount  int
	// maximumCallCount bounds the calls that generateRun draws.
	maximumCallCount int

	// files maps the path of each file to a number that survives renames.
	files       map[string]int
	directories map[string]bool
	fileCount   int
	// handles holds the variables that hold an open file.
	handles map[string]bool
	// lines is the body of the function that is being written, and rank that of the next call.
	lines []string
	rank  int

	// paths, writes and labels are what the check can refer to.
	paths  []string
	writes []string
	labels []string
}

func pickOne[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

func generateScript(random *rand.Rand, sectorSize, maximumCallCount int) string {
	g := &generator{
		random: random, sectorSize: sectorSize, maximumCallCount: maximumCallCount, rankCount: pickOne(random, 1, 1, 2, 2, 3),
		files: map[string]int{}, directories: map[string]bool{"/": true}, paths: []string{"/"}, labels: []string{"unused"},
	}
	script := fmt.Sprintf("ranks = %d\n\ndef setup(io):\n%s\ndef run(io, rank):\n", g.rankCount, g.generateSetup())
	script += g.generateRun()
	if random.IntN(2) == 0 {
		script += g.generateCheck()
	}
	return script
}

func (g *generator) takeBody() string {
	body := "    " + strings.Join(append(g.lines, "pass"), "\n    ") + "\n"
	g.lines, g.handles = nil, map[string]bool{}
	return body
}

func (g *generator) addLine(format string, arguments ...any) {
	line := fmt.Sprintf(format, arguments...)
	if g.rank >= 0 && g.rankCount > 1 {
		line = fmt.Sprintf("if rank == %d: %s", g.rank, line)
	}
	g.lines = append(g.lines, line)
}

func (g *generator) generateSetup() string {
	g.rank, g.handles = -1, map[string]bool{}
	for range g.random.IntN(4) {
		g.addMkdir()
	}
	for range g.random.IntN(3) {
		g.addCreate()
		g.addWrite()
	}
	for range g.random.IntN(3) {
		g.addCall(g.getWeights())
	}
	return g.takeBody()
}

type weightedCall struct {
	weight int
	add    func() bool
}

// getWeights draws a mix of calls, so that some workloads change only names and others only data.
func (g *generator) getWeights() []weightedCall {
	names, data, syncs := pickOne(g.random, 0, 1, 1, 3), pickOne(g.random, 0, 1, 1, 3), pickOne(g.random, 1, 2, 3)
	return []weightedCall{
		{1 + 2*names, g.addCreate}, {names, g.addMkdir}, {5 * names, g.addRename}, {2 * names, g.addUnlink}, {names, g.addRmdir},
		{5 * data, g.addWrite}, {2 * data, g.addTruncate}, {data, g.addClose},
		{syncs * data, g.addFsync}, {syncs * names, g.addFsyncDirectory}, {1, g.addMark},
	}
}

func (g *generator) addCall(calls []weightedCall) {
	total := 0
	for _, call := range calls {
		total += call.weight
	}
	for isAdded := false; !isAdded; {
		remaining := g.random.IntN(total)
		for _, call := range calls {
			if remaining -= call.weight; remaining < 0 {
				isAdded = call.add()
				break
			}
		}
	}
}

func (g *generator) generateRun() string {
	if g.random.IntN(16) == 0 {
		return g.generateCheckpoints()
	}
	calls, barrierPercent := g.getWeights(), pickOne(g.random, 0, 30, 100)
	g.rank = 0
	for range 2 + g.random.IntN(g.maximumCallCount-1) {
		previousRank := g.rank
		if g.rank = g.random.IntN(g.rankCount); g.rank != previousRank && g.random.IntN(100) < barrierPercent {
			g.lines = append(g.lines, "io.barrier()")
		}
		g.addCall(calls)
	}
	return g.takeBody()
}

func (g *generator) generateCheckpoints() string {
	g.rank = -1
	directory := pickOne(g.random, "/saved", "/saved/deep")
	layout, keep := pickOne(g.random, "file-per-rank", "shared-file"), 1+g.random.IntN(2)
	for step := range 1 + g.random.IntN(3) {
		g.addLine(`io.checkpoint(%q, %d, io.pattern("%d.%%d" %% rank, %d + rank), layout=%q, keep=%d)`, directory, step, step, g.random.IntN(g.sectorSize+100), layout, keep)
	}
	g.paths = append(g.paths, directory)
	return g.takeBody()
}

func (g *generator) pickDirectory() string {
	return pickOne(g.random, slices.Sorted(maps.Keys(g.directories))...)
}

func (g *generator) pickFile() (string, bool) {
	if len(g.files) == 0 {
		return "", false
	}
	return pickOne(g.random, slices.Sorted(maps.Keys(g.files))...), true
}

// pickPath returns a path whose parent exists. The few names make collisions common.
func (g *generator) pickPath(names ...string) string {
	picked := path.Join(g.pickDirectory(), pickOne(g.random, names...))
	g.paths = append(g.paths, picked)
	return picked
}

func (g *generator) pickFilePath() string      { return g.pickPath("a", "a", "b", "b", "x") }
func (g *generator) pickDirectoryPath() string { return g.pickPath("d", "d", "e", "e", "x") }

func (g *generator) isEmpty(directory string) bool {
	isChild := func(name string) bool { return strings.HasPrefix(name, directory+"/") }
	return !slices.ContainsFunc(slices.Collect(maps.Keys(g.files)), isChild) && !slices.ContainsFunc(slices.Collect(maps.Keys(g.directories)), isChild)
}

func (g *generator) getHandleName(file string) string {
	return fmt.Sprintf("file%d_%d", g.files[file], max(g.rank, 0))
}

// openFile returns a random file with a variable that holds it open on the current rank.
func (g *generator) openFile() (file, handle string, isFound bool) {
	if file, isFound = g.pickFile(); !isFound {
		return "", "", false
	}
	if handle = g.getHandleName(file); !g.handles[handle] {
		g.handles[handle] = true
		g.addLine("%s = io.open(%q)", handle, file)
	}
	return file, handle, true
}

func (g *generator) addCreate() bool {
	file := g.pickFilePath()
	if g.directories[file] {
		return false
	}
	if g.files[file] == 0 {
		g.fileCount++
		g.files[file] = g.fileCount
	}
	g.handles[g.getHandleName(file)] = true
	g.addLine("%s = io.create(%q, stripe_count=%d, stripe_size=%d)", g.getHandleName(file), file, pickOne(g.random, 1, 1, 2, 3, 10), pickOne(g.random, 4096, 4096, 8192))
	return true
}

func (g *generator) addMkdir() bool {
	directory := g.pickDirectoryPath()
	if g.directories[directory] || g.files[directory] != 0 {
		return false
	}
	g.directories[directory] = true
	g.addLine("io.mkdir(%q)", directory)
	return true
}

func (g *generator) addRmdir() bool {
	directory := g.pickDirectory()
	if directory == "/" || !g.isEmpty(directory) {
		return false
	}
	delete(g.directories, directory)
	g.addLine("io.rmdir(%q)", directory)
	return true
}

func (g *generator) addUnlink() bool {
	file, isFound := g.pickFile()
	if isFound {
		delete(g.files, file)
		g.addLine("io.unlink(%q)", file)
	}
	return isFound
}

func (g *generator) addRename() bool {
	if g.random.IntN(3) == 0 {
		return g.addDirectoryRename()
	}
	file, isFound := g.pickFile()
	newPath := g.pickFilePath()
	if !isFound || g.directories[newPath] {
		return false
	}
	number := g.files[file]
	delete(g.files, file)
	g.files[newPath] = number
	g.addLine("io.rename(%q, %q)", file, newPath)
	return true
}

func (g *generator) addDirectoryRename() bool {
	directory, newPath := g.pickDirectory(), g.pickDirectoryPath()
	if directory == "/" || strings.HasPrefix(newPath+"/", directory+"/") || g.files[newPath] != 0 || !g.isEmpty(newPath) {
		return false
	}
	g.paths = append(append(g.paths, moveSubtree(g.files, directory, newPath)...), moveSubtree(g.directories, directory, newPath)...)
	g.addLine("io.rename(%q, %q)", directory, newPath)
	return true
}

// moveSubtree renames the keys at and below oldPath, and returns the new ones.
func moveSubtree[T any](tree map[string]T, oldPath, newPath string) (moved []string) {
	for _, name := range slices.Sorted(maps.Keys(tree)) {
		if strings.HasPrefix(name+"/", oldPath+"/") {
			moved = append(moved, newPath+name[len(oldPath):])
			tree[moved[len(moved)-1]] = tree[name]
			delete(tree, name)
		}
	}
	return moved
}

// pickOffset favors the boundaries of sectors and pages.
func (g *generator) pickOffset() int {
	return pickOne(g.random, 0, 0, 0, 0, 3, 100, g.sectorSize-50, g.sectorSize, g.sectorSize+100, 4000, 4096, 8192, 8300)
}

func (g *generator) addWrite() bool {
	file, handle, isFound := g.openFile()
	if !isFound {
		return false
	}
	offset, length := g.pickOffset(), pickOne(g.random, 0, 1, 3, 100, 100, 200, g.sectorSize, g.sectorSize, g.sectorSize+100, 2*g.sectorSize)
	// Data with few distinct bytes makes different writes explain the same value.
	data := pickOne(g.random,
		fmt.Sprintf(`io.pattern("%d", %d)`, len(g.writes), length), fmt.Sprintf(`io.pattern("%d", %d)`, len(g.writes)%2, length),
		fmt.Sprintf(`b"A" * %d`, length), fmt.Sprintf(`b"\x00" * %d`, length), fmt.Sprintf(`"%03b"`, g.random.IntN(8)))
	g.writes = append(g.writes, fmt.Sprintf("%q, %d, %s", file, offset, data))
	g.addLine("io.write(%s, %d, %s)", handle, offset, data)
	return true
}

func (g *generator) addTruncate() bool {
	_, handle, isFound := g.openFile()
	if isFound {
		g.addLine("io.truncate(%s, %d)", handle, g.pickOffset())
	}
	return isFound
}

func (g *generator) addFsync() bool {
	_, handle, isFound := g.openFile()
	if isFound {
		g.addLine("io.fsync(%s)", handle)
	}
	return isFound
}

func (g *generator) addClose() bool {
	_, handle, isFound := g.openFile()
	if isFound {
		delete(g.handles, handle)
		g.addLine("io.close(%s)", handle)
	}
	return isFound
}

func (g *generator) addFsyncDirectory() bool {
	g.addLine("io.fsync_dir(%q)", g.pickDirectory())
	return true
}

func (g *generator) addMark() bool {
	if g.rank < 0 {
		return true
	}
	label := fmt.Sprint("mark", g.random.IntN(2))
	g.labels = append(g.labels, label)
	g.addLine("io.mark(%q)", label)
	return true
}

func (g *generator) pickWrite() string {
	if len(g.writes) == 0 {
		return `"/a", 0, ""`
	}
	return pickOne(g.random, g.writes...)
}

func (g *generator) generateCondition(depth int) string {
	if depth > 0 && g.random.IntN(2) == 0 {
		return fmt.Sprintf("(%s %s %s)", g.generateCondition(depth-1), pickOne(g.random, "and", "and", "or", "!="), g.generateCondition(depth-1))
	}
	name := pickOne(g.random, g.paths...)
	isFile := fmt.Sprintf(`io.holds(%q, 0, "")`, name)
	return "(" + pickOne(g.random, "", "not ") + pickOne(g.random,
		fmt.Sprintf("io.exists(%q)", name),
		fmt.Sprintf("io.reached(%q)", pickOne(g.random, g.labels...)),
		fmt.Sprintf("io.reached(%q)", g.labels[len(g.labels)-1]),
		fmt.Sprintf("io.holds(%s)", g.pickWrite()),
		fmt.Sprintf("io.holds(%s)", g.pickWrite()),
		fmt.Sprintf("(%s and io.size(%q) > %d)", isFile, name, g.pickOffset()),
		fmt.Sprintf("(%s and io.crc32(io.read_file(%q)) %% 2 == 0)", isFile, name),
		fmt.Sprintf(`(%s and io.read_file(%q, %d, 2) == b"\x00\x00")`, isFile, name, g.pickOffset()),
		fmt.Sprintf(`(len(io.list_dir("/")) == %d)`, g.random.IntN(3)),
	) + ")"
}

// generateCheck returns check and the functions that it spawns.
func (g *generator) generateCheck() string {
	generateStatement := func(canSpawn bool) string {
		actions := []string{`fail("broken")`, `fail("broken")`, "io.expect(" + g.pickWrite() + ")", "io.expect(" + g.pickWrite() + ")", "return",
			fmt.Sprintf("io.size(%q)", pickOne(g.random, g.paths...))}
		if canSpawn {
			actions = append(actions, "io.for_each([0, 1], check_item)", `io.for_each_name("/", check_name)`)
		}
		if g.random.IntN(40) == 0 {
			actions = []string{"io.for_each([0], recurse)"}
		}
		return fmt.Sprintf("    if %s: %s\n", g.generateCondition(2), pickOne(g.random, actions...))
	}
	script := "\ndef check(io):\n"
	for range 1 + g.random.IntN(3) {
		script += generateStatement(true)
	}
	return script + "\ndef check_item(io, item):\n" + generateStatement(false) +
		"\ndef check_name(io, name):\n    if name == \"a\": io.expect(\"/a\", 0, \"\")\n" + generateStatement(false) +
		"\ndef recurse(io, item):\n    io.for_each([item], recurse)\n"
}
