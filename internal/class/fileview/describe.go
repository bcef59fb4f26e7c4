// Package fileview describes the files that a parallel file system shows after recovery, as functions of the crash.
//
// Recovery reads most of every disk, so the disks' own dependencies would make each state a class. The target
// instead explores recovery once, and gives each name, size and sector a guard per value. From that Description the
// service builds the files of any crash for a checker, and finds the nodes that decide what the checker has read.
package fileview

import (
	"slices"
	"strconv"
	"strings"
	"unsafe"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/fsview"
	"lakemoor.example/crashcut/sdk/task"
)

const phaseName = "file-view"

// Description holds every value that a recovered file system can show.
type Description struct {
	// Guards has the pairs in which recovery succeeds as its first root, and then the conditions of all cases.
	Guards guard.Exported
	// Nodes starts with the root directory.
	Nodes []*Node
}

// Node is a file or a directory.
type Node struct {
	IsDirectory bool
	// An entry's Number is an index in Description.Nodes, or 0 if the name is absent.
	Entries map[string][]Case
	Size    []Case
	Sectors [][]Case
}

// Case is one value of a location. The cases of a location partition the pairs in which recovery succeeds.
type Case struct {
	_ struct{} `cbor:",toarray"`
	// Root indexes the roots of Description.Guards.
	Root    int
	IsError bool
	Number  int64
	Data    []byte
}

// describer is the state of one exploration. Its task fills in the description, and may run repeatedly.
type describer struct {
	fileSystem fsview.FileSystem
	nodes      []*Node
	// sources holds the node of the file system for each of nodes, and indexes is its inverse.
	sources []fsview.Node
	indexes map[fsview.Node]int
	roots   []guard.Guard
}

// DescribeFiles explores program, after which fileSystem must be usable.
func DescribeFiles(table *guard.Table, program task.Program, fileSystem fsview.FileSystem, options explore.Options) (Description, error) {
	d := &describer{fileSystem: fileSystem, indexes: map[fsview.Node]int{}, roots: []guard.Guard{guard.True}}
	d.addNode(fileSystem.GetRoot())
	program.Oracle = append(slices.Clip(program.Oracle), task.Phase{Name: phaseName, Keys: []string{"0"}, Run: d.runTask})
	result, err := explore.FindClasses(table, program, options)
	for _, leaf := range result.Leaves {
		d.roots[0] = table.And(d.roots[0], leaf.Guard.Not())
	}
	return Description{Guards: table.Export(d.roots), Nodes: d.nodes}, err
}

func (d *describer) addNode(source fsview.Node) int {
	index, exists := d.indexes[source]
	if !exists {
		index, d.indexes[source] = len(d.nodes), len(d.nodes)
		d.nodes = append(d.nodes, &Node{IsDirectory: source.Kind == disk.Directory, Entries: map[string][]Case{}})
		d.sources = append(d.sources, source)
	}
	return index
}

// sectorsPerTask keeps the tasks of a large file within the run budget.
const sectorsPerTask = 64

// runTask describes the node with the key "INDEX", or else one entry or run of sectors: "INDEX/NAME" or "INDEX/FIRST".
func (d *describer) runTask(context task.Context, key string) error {
	indexText, suffix, hasSuffix := strings.Cut(key, "/")
	index, _ := strconv.Atoi(indexText) // This package makes all keys.
	node, source := d.nodes[index], d.sources[index]
	switch {
	case node.IsDirectory && !hasSuffix:
		return d.fileSystem.SpawnForEachName(context, phaseName, key+"/", source)
	case node.IsDirectory:
		return d.describeEntry(context, key, node, source, suffix)
	case !hasSuffix:
		d.describeSize(context, key, node, d.fileSystem.OpenFile(source))
	default:
		first, _ := strconv.Atoi(suffix)
		file := d.fileSystem.OpenFile(source)
		for sector := first; sector < min(first+sectorsPerTask, len(node.Sectors)); sector++ {
			d.setCases(&node.Sectors[sector], context, file.GetSector(int64(sector)*file.SectorSize), func(value string) Case {
				return Case{Data: image.TrimZeros(viewBytes(value))}
			})
		}
	}
	return nil
}

func (d *describer) setCases(cases *[]Case, context task.Context, element task.Element, convert func(string) Case) {
	isNew := *cases == nil
	explore.VisitElementResults(context, element, func(value string, err error, condition guard.Guard) {
		if !isNew {
			return
		}
		added := Case{IsError: true}
		if err == nil {
			added = convert(value)
		}
		added.Root, d.roots = len(d.roots), append(d.roots, condition)
		*cases = append(*cases, added)
	})
}

func (d *describer) describeEntry(context task.Context, key string, directory *Node, source fsview.Node, name string) error {
	element := task.Element{Key: phaseName + key, Read: func(context task.Context, _ int64) (string, error) {
		child, err := d.fileSystem.LookUpName(context, source, name)
		if err != nil || child.Kind == disk.Absent {
			return "0", err
		}
		return strconv.Itoa(d.addNode(child)), nil
	}}
	cases := directory.Entries[name]
	d.setCases(&cases, context, element, parseNumber)
	directory.Entries[name] = cases
	childKey, err := context.EvaluateElement(element)
	if err == nil && childKey != "0" {
		context.Spawn(phaseName, childKey)
	}
	return err
}

func parseNumber(value string) Case {
	number, _ := strconv.ParseInt(value, 10, 64) // The elements of this package format it.
	return Case{Number: number}
}

func (d *describer) describeSize(context task.Context, key string, node *Node, file *fsview.File) {
	d.setCases(&node.Size, context, task.Element{Key: phaseName + key, Read: func(context task.Context, _ int64) (string, error) {
		size, err := file.GetSize(context)
		return strconv.FormatInt(size, 10), err
	}}, parseNumber)
	for _, size := range node.Size {
		for int64(len(node.Sectors))*file.SectorSize < size.Number {
			node.Sectors = append(node.Sectors, nil)
		}
	}
	for first := 0; first < len(node.Sectors); first += sectorsPerTask {
		context.Spawn(phaseName, key+"/"+strconv.Itoa(first))
	}
}

func viewBytes(text string) []byte { return unsafe.Slice(unsafe.StringData(text), len(text)) }
