package suite

import (
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
)

type entryKind uint8

const (
	// freedEntry is a name that was in use. Its reuse differs from that of a new name.
	freedEntry entryKind = iota
	fileEntry
	directoryEntry
)

type entry struct {
	path string
	kind entryKind
	// isDirty is whether the file's content, or the directory's names, changed since their last sync.
	isDirty bool
}

// nameState is a directory tree. All unused names are symmetric, so each directory offers only the next one.
type nameState struct {
	entries []entry
	// names holds the names of new entries, in the order of their use.
	names *[]string
}

var (
	plainNames = strings.Fields("g h i j k l m n o p q r s t")
	// unusualNames resemble temporary files and each other, or hold separators and the largest length.
	unusualNames = []string{
		".lock", "journal.tmp", "température 12:00.nc", "F", "f ", "ff", "f.tmp", "-", "a,b;c|d=e", "100000004", `q"\%`, "line\nbreak", "f~",
		strings.Repeat("n", 255),
	}
)

// newNameState returns the initial tree. stripefs assigns directories to its metadata servers in turn, so the tree has
// pairs of directories on one server and on two, as siblings and as parent and child.
func newNameState(names *[]string) nameState {
	return nameState{names: names, entries: []entry{
		{path: "/", kind: directoryEntry}, {path: "/a", kind: directoryEntry}, {path: "/b", kind: directoryEntry},
		{path: "/c", kind: directoryEntry}, {path: "/a/d", kind: directoryEntry},
		{path: "/a/f", kind: fileEntry}, {path: "/a/e", kind: fileEntry}, {path: "/b/f", kind: fileEntry}, {path: "/a/d/f", kind: fileEntry},
	}}
}

// symmetricPath is the twin of /a/f. Until either changes, it is only the destination of a rename.
const symmetricPath = "/a/e"

func isWithin(entryPath, directory string) bool {
	return strings.HasPrefix(entryPath, directory) && (len(entryPath) == len(directory) || entryPath[len(directory)] == '/')
}

func (s nameState) findEntry(entryPath string) int {
	return slices.IndexFunc(s.entries, func(e entry) bool { return e.path == entryPath })
}

func (s nameState) isEmpty(directory string) bool {
	return !slices.ContainsFunc(s.entries, func(e entry) bool { return e.kind != freedEntry && e.path != directory && isWithin(e.path, directory) })
}

// listFreePaths returns the vacant names, and one unused name per directory.
func (s nameState) listFreePaths() (paths []string) {
	for _, e := range s.entries {
		switch e.kind {
		case freedEntry:
			paths = append(paths, e.path)
		case directoryEntry:
			if index := slices.IndexFunc(*s.names, func(name string) bool { return s.findEntry(path.Join(e.path, name)) < 0 }); index >= 0 {
				paths = append(paths, path.Join(e.path, (*s.names)[index]))
			}
		}
	}
	return paths
}

// replaceEntry returns the tree in which subtree, whose root is first, replaces all at and below that path.
func (s nameState) replaceEntry(subtree ...entry) nameState {
	s.entries = append(slices.DeleteFunc(slices.Clone(s.entries), func(e entry) bool { return isWithin(e.path, subtree[0].path) }), subtree...)
	s.entries[s.findEntry(path.Dir(subtree[0].path))].isDirty = true
	return s
}

func (s nameState) moveEntry(source, destination string) nameState {
	var subtree []entry
	for _, e := range s.entries { // A directory precedes its entries.
		if isWithin(e.path, source) {
			e.path = destination + e.path[len(source):]
			subtree = append(subtree, e)
		}
	}
	return s.replaceEntry(entry{path: source}).replaceEntry(subtree...)
}

func (s nameState) setDirty(index int, isDirty bool) nameState {
	s.entries = slices.Clone(s.entries)
	s.entries[index].isDirty = isDirty
	return s
}

func (s nameState) listOperations() (operations []operation) {
	addOperation := func(getResult func() state, format string, arguments ...any) {
		operations = append(operations, operation{fmt.Sprintf(format, arguments...), getResult})
	}
	freePaths := s.listFreePaths()
	for _, free := range freePaths {
		addOperation(func() state { return s.replaceEntry(entry{free, fileEntry, true}) }, "write_file(io, %q, LABEL)", free)
		addOperation(func() state { return s.replaceEntry(entry{free, directoryEntry, false}) }, "io.mkdir(%q)", free)
	}
	isInitial := slices.Equal(s.entries, newNameState(nil).entries)
	for index, e := range s.entries {
		if e.kind == freedEntry || isInitial && e.path == symmetricPath {
			continue
		}
		removeEntry, syncEntry := func() state { return s.replaceEntry(entry{path: e.path}) }, func() state { return s.setDirty(index, false) }
		if e.isDirty {
			addOperation(syncEntry, "%s", e.formatSync())
		}
		switch {
		case e.path == "/":
			continue
		case e.kind == fileEntry:
			addOperation(removeEntry, "io.unlink(%q)", e.path)
			addOperation(func() state { return s.setDirty(index, true) }, "io.write(io.open(%q), 4000, io.pattern(LABEL, 5000))", e.path)
		case s.isEmpty(e.path):
			addOperation(removeEntry, "io.rmdir(%q)", e.path)
		}
		for _, destination := range s.listDestinations(e, freePaths) {
			addOperation(func() state { return s.moveEntry(e.path, destination) }, "io.rename(%q, %q)", e.path, destination)
		}
	}
	return operations
}

// listDestinations returns the paths to which source can be renamed.
func (s nameState) listDestinations(source entry, freePaths []string) []string {
	destinations := slices.Clone(freePaths)
	for _, e := range s.entries {
		if e.kind == source.kind && e.path != "/" && s.isEmpty(e.path) {
			destinations = append(destinations, e.path)
		}
	}
	return slices.DeleteFunc(destinations, func(destination string) bool { return isWithin(destination, source.path) })
}

func (e entry) formatSync() string {
	if e.kind == directoryEntry {
		return fmt.Sprintf("io.fsync_dir(%q)", e.path)
	}
	return fmt.Sprintf("io.fsync(io.open(%q))", e.path)
}

func (s nameState) listFinalSyncs() (syncs []string) {
	for _, e := range s.entries {
		if e.isDirty {
			syncs = append(syncs, e.formatSync())
		}
	}
	return syncs
}

// formatNameSetup returns the beginning of a script that builds the initial tree, and then runs furtherSetup.
func formatNameSetup(style setupStyle, furtherSetup ...string) string {
	var setup []string
	for _, e := range newNameState(nil).entries[1:] {
		if e.path == "/a/f" {
			setup = append(setup, style.placement)
		}
		if e.kind == directoryEntry {
			setup = append(setup, fmt.Sprintf("io.mkdir(%q)", e.path))
		} else {
			setup = append(setup, fmt.Sprintf("write_file(io, %q, LABEL)", e.path))
		}
	}
	setup = append(setup, furtherSetup...)
	return style.layout + formatWriteFunction(style.namedFileSize) + formatFunction("setup", "io", setup...)
}

// namedFileSize covers two pages.
const namedFileSize = 5000

// formatWriteFunction returns the definition of write_file, which creates a file of size bytes.
func formatWriteFunction(size int) string {
	write := fmt.Sprintf("io.write(file, 0, io.pattern(label, %d))", size)
	return formatFunction("write_file", "io, path, label", "file = io.create(path, **layout)", write, "io.close(file)")
}

func newNameWorkload(statements []string, random *rand.Rand) Workload {
	return Workload{Script: formatNameSetup(drawSetupStyle(random)) + formatFunction("run", "io, rank", statements...)}
}

// newNameFamily returns every sequence of length calls on a small tree.
func newNameFamily(length int) Family {
	set := newSequenceSet(newNameState(&plainNames), length)
	return Family{Name: fmt.Sprint("names", length), Count: set.count, RangeLength: 64, build: func(index int, random *rand.Rand) Workload {
		return newNameWorkload(set.getStatements(index, random), random)
	}}
}

func newRandomNameFamily(name string, count int) Family {
	return Family{Name: name, Count: count, RangeLength: 24, build: func(_ int, random *rand.Rand) Workload {
		names := slices.Clone(drawElement(random, plainNames, unusualNames))
		random.Shuffle(len(names), func(a, b int) { names[a], names[b] = names[b], names[a] })
		return newNameWorkload(drawStatements(newNameState(&names), 4+random.IntN(9), random), random)
	}}
}
