// Package lazydisk provides disks whose content is a function of the crash state. A call branches
// the engine's current run over its distinct results, and decides nothing else about the state.
package lazydisk

import (
	"maps"
	"slices"
	"unsafe"

	"lakemoor.example/crashcut/internal/class/branch"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/disk"
)

// assignment is the value that a micro-operation gives to a location.
type assignment[T comparable] struct {
	node  persistence.Node
	value T
}

// addAssignments adds the values of a location to cases: it has that of the last assignment in the state.
func addAssignments[T comparable](table *guard.Table, cases *branch.Cases[T], initial T, assignments []assignment[T]) {
	// The latest value comes first, so a task that runs out of budget has seen the states that lose least.
	noneLater := guard.True
	for _, a := range slices.Backward(assignments) {
		literal := table.NewLiteral(a.node)
		cases.Add(a.value, table.And(literal, noneLater))
		noneLater = table.And(literal.Not(), noneLater)
	}
	cases.Add(initial, noneLater)
}

// field is a directory entry or an attribute. Its variable is built at the first access.
type field[T comparable] struct {
	initial     T
	assignments []assignment[T]
	register    branch.Register[T]
}

func (f *field[T]) getRegister(table *guard.Table) *branch.Register[T] {
	if f.register.Committed == nil {
		var cases branch.Cases[T]
		addAssignments(table, &cases, f.initial, f.assignments)
		f.register.Committed = cases.Build(table)
	}
	return &f.register
}

// fieldMap is the entries of a directory, or the attributes of an inode.
type fieldMap[T comparable] struct {
	fields map[string]*field[T]
	// missing holds the names that were read, but that no micro-operation or task has set.
	missing map[string]*branch.Version
}

func (m *fieldMap[T]) getField(name string) *field[T] { return getOrCreateValue(&m.fields, name) }

func getOrCreateValue[K comparable, V any](values *map[K]*V, key K) *V {
	value := (*values)[key]
	if value == nil {
		if *values == nil {
			*values = map[K]*V{}
		}
		value = new(V)
		(*values)[key] = value
	}
	return value
}

func (m *fieldMap[T]) readField(engine *branch.Engine, name string) (value T) {
	if f := m.fields[name]; f != nil {
		return f.getRegister(engine.Table).Get(engine)
	}
	engine.RecordRead(getOrCreateValue(&m.missing, name))
	return value
}

func (m *fieldMap[T]) writeField(engine *branch.Engine, name string, value T) {
	if version := m.missing[name]; version != nil {
		engine.RecordWrite(version)
	}
	m.getField(name).getRegister(engine.Table).Set(engine, value)
}

func (f *field[T]) addAssignment(node persistence.Node, value T) {
	f.assignments = append(f.assignments, assignment[T]{node, value})
}

type attribute struct {
	value     string
	isPresent bool
}

// Inode is a file or a directory, with all the values that a crash and the tasks can give it.
type Inode struct {
	kind       disk.Kind
	entries    fieldMap[*Inode]
	attributes fieldMap[attribute]
	content    content
	// names is the sorted keys of entries, if the lengths agree.
	names []string
	// listing changes with any entry.
	listing branch.Version
}

// getCandidateNames returns every name that the directory can have, in order.
func (i *Inode) getCandidateNames(engine *branch.Engine) []string {
	engine.RecordRead(&i.listing)
	if len(i.names) != len(i.entries.fields) {
		i.names = slices.Sorted(maps.Keys(i.entries.fields))
	}
	return i.names
}

// viewString returns trace data as a string without copying it. Trace data is immutable.
func viewString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }

// indexInodes sorts the effects of all micro-operations by the location that they assign.
func indexInodes(graph *persistence.Graph) []Inode {
	inodes, counts := make([]Inode, graph.GetInodeCount()), graph.CountEffects()
	getInode := func(number persistence.Inode) *Inode {
		if number == 0 {
			return nil
		}
		return &inodes[number]
	}
	for number := 1; number < len(inodes); number++ {
		target, initial := &inodes[number], graph.GetInitialInode(persistence.Inode(number))
		target.kind = initial.Kind
		target.content.initial = initial
		target.content.sectors = make([]sectorWrite, 0, counts[number].SetSector)
		target.content.sizes = make([]assignment[int64], 0, counts[number].SetSize)
		target.content.sectorSize = int64(graph.Trace.Servers[initial.Server].SectorSize)
		for name, child := range initial.Entries {
			target.entries.getField(name).initial = getInode(child)
		}
		for name, value := range initial.Attributes {
			target.attributes.getField(name).initial = attribute{value, true}
		}
	}
	for node := range persistence.Node(graph.GetNodeCount()) {
		if !graph.IsPersist(node) {
			continue
		}
		for _, effect := range graph.GetEffects(node) {
			switch target := &inodes[effect.Inode]; effect.Kind {
			case persistence.SetEntry:
				target.entries.getField(effect.Name).addAssignment(node, getInode(effect.Child))
			case persistence.SetAttribute:
				target.attributes.getField(effect.Name).addAssignment(node, attribute{viewString(effect.Data), true})
			default:
				target.content.addEffect(node, effect)
			}
		}
	}
	for index := range inodes {
		inodes[index].content.sortSectors()
	}
	return inodes
}
