package graph

import (
	"slices"
	"strconv"
	"strings"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/fsview"
	"lakemoor.example/crashcut/sdk/task"
)

// observationPhase has a task "NODE" for each reachable file and directory, and "NODE/NAME" for each entry. It is
// also the Damage of the failures by which they return what they have read.
const observationPhase = "contract-observation"

// RecoveredFileSystem is the client of real servers after their recovery.
type RecoveredFileSystem interface {
	fsview.FileSystem
	// GetFileID returns the trace.Call.FileID of node.
	GetFileID(node fsview.Node) uint64
}

// observations has the crashes of real servers in which a register has a value, by register and value. The key of
// a size has no name, and a directory has the size 0. Only reachable registers and present entries have values.
type observations struct {
	registers map[entryKey]map[uint64]guard.Guard
	// contents has those of some sectors, by file and index. They also cover the crashes that lack the file.
	contents map[uint64]map[int64][]content
}

type content struct {
	data      string
	condition guard.Guard
}

type observer struct {
	observations
	declared *history
	files    RecoveredFileSystem
	nodes    []fsview.Node
	indexes  map[fsview.Node]string
}

// observeFiles reads files after program, in every crash of table: all names and sizes, and the sectors for which
// declared relies on a guarantee.
func observeFiles(
	table *guard.Table, program task.Program, files RecoveredFileSystem, declared *history, workLimit explore.Work,
) (observations, error) {
	observed := map[entryKey]map[uint64]guard.Guard{}
	o := &observer{declared: declared, files: files, indexes: map[fsview.Node]string{}}
	o.registers, o.contents = observed, map[uint64]map[int64][]content{}
	phase := task.Phase{Name: observationPhase, Keys: []string{o.addNode(files.GetRoot())}, Run: o.runTask}
	program.Oracle = append(slices.Clip(program.Oracle), phase)
	// Each value of a register needs its own event.
	runBudget := explore.DefaultRunBudget + int64(len(table.GetGraph().Trace.Events))
	result, err := explore.FindClasses(table, program, explore.Options{RunBudget: runBudget, SkipsLossSearch: true, WorkLimit: workLimit})
	for _, leaf := range result.Leaves {
		if leaf.Limit != nil {
			return observations{}, leaf.Limit
		}
		if leaf.Failure.Damage != observationPhase {
			continue // The oracle of the contract reports it.
		}
		valueText, taskKey, _ := strings.Cut(leaf.Failure.File, "/")
		node, name := o.decodeKey(taskKey)
		key := entryKey{files.GetFileID(node), name}
		if observed[key] == nil {
			observed[key] = map[uint64]guard.Guard{}
		}
		value, _ := strconv.ParseUint(valueText, 10, 64) // runTask has formatted it.
		if earlier, exists := observed[key][value]; exists {
			leaf.Guard = table.Or(earlier, leaf.Guard)
		}
		observed[key][value] = leaf.Guard
	}
	return o.observations, err
}

func (o *observer) addNode(node fsview.Node) (key string) {
	if o.indexes[node] == "" {
		o.indexes[node], o.nodes = strconv.Itoa(len(o.nodes)), append(o.nodes, node)
	}
	return o.indexes[node]
}

func (o *observer) decodeKey(key string) (_ fsview.Node, name string) {
	indexText, name, _ := strings.Cut(key, "/")
	index, _ := strconv.Atoi(indexText) // addNode has formatted it.
	return o.nodes[index], name
}

func (o *observer) runTask(context task.Context, key string) error {
	value, err := o.readValue(context, key)
	if err != nil {
		return err
	}
	return &task.Failure{Damage: observationPhase, File: strconv.FormatUint(value, 10) + "/" + key}
}

func (o *observer) readValue(context task.Context, key string) (uint64, error) {
	switch node, name := o.decodeKey(key); {
	case name != "":
		child, err := o.files.LookUpName(context, node, name)
		if err != nil || child.Kind == disk.Absent {
			return 0, err
		}
		context.Spawn(observationPhase, o.addNode(child))
		return o.files.GetFileID(child), nil
	case node.Kind == disk.Directory:
		return 0, o.files.SpawnForEachName(context, observationPhase, key+"/", node)
	default:
		o.readSectors(context, node)
		size, err := o.files.OpenFile(node).GetSize(context)
		return uint64(size), err
	}
}

func (o *observer) readSectors(context task.Context, node fsview.Node) {
	id, opened, sectorSize := o.files.GetFileID(node), o.files.OpenFile(node), o.declared.sectorSize
	f := o.declared.files[id]
	if f == nil || o.contents[id] != nil {
		return
	}
	o.contents[id] = map[int64][]content{}
	for _, index := range f.listSectors(func(_ int64, s *sector) bool { return s.testsTruncateOrder || s.reliesOnGuarantee() }) {
		element := opened.GetRange(index*sectorSize, (index+1)*sectorSize)
		explore.VisitElementResults(context, element, func(data string, err error, condition guard.Guard) {
			if err == nil {
				o.contents[id][index] = append(o.contents[id][index], content{data, condition})
			}
		})
	}
}

// reliesOnGuarantee reports whether s is ordered and its extents have different ranges, or one is forced by the sync of a rank
// that has not seen its call return.
func (s *sector) reliesOnGuarantee() bool {
	return slices.ContainsFunc(s.extents, func(e *extent) bool {
		isEarly := func(sync *call) bool { return !e.call.observedOrder.HappensBefore(e.call.End, sync.Begin) }
		return s.isOrdered && (e.start != s.extents[0].start || e.end != s.extents[0].end) ||
			e.call.group != nil && slices.ContainsFunc(e.call.group.syncs, isEarly)
	})
}
