package differential

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"testing"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/fileview"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/fsview"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/stripefs/oracle"
)

// nestedFileSystem shows a file system as the directory /disk.
type nestedFileSystem struct{ fsview.FileSystem }

func (nestedFileSystem) GetRoot() fsview.Node {
	return fsview.Node{Kind: disk.Directory, Handle: "outer"}
}

func (n nestedFileSystem) LookUpName(context task.Context, directory fsview.Node, name string) (fsview.Node, error) {
	if directory == n.GetRoot() {
		return n.FileSystem.GetRoot(), nil
	}
	return n.FileSystem.LookUpName(context, directory, name)
}

func (n nestedFileSystem) ListNames(context task.Context, directory fsview.Node) ([]string, error) {
	if directory == n.GetRoot() {
		return []string{"disk"}, nil
	}
	return n.FileSystem.ListNames(context, directory)
}

func (n nestedFileSystem) SpawnForEachName(context task.Context, phase, keyPrefix string, directory fsview.Node) error {
	if directory == n.GetRoot() {
		context.Spawn(phase, keyPrefix+"disk")
		return nil
	}
	return n.FileSystem.SpawnForEachName(context, phase, keyPrefix, directory)
}

// describeTree returns the names below filePath, and length bytes from offset of each file.
func describeTree(source disk.Disk, filePath string, offset, length int64) string {
	names, _ := source.List(filePath)
	size, _ := source.GetSize(filePath)
	data := make([]byte, max(0, min(length, size-offset)))
	_, err := source.ReadAt(filePath, data, offset)
	description := fmt.Sprint(names, err) + string(data)
	for _, name := range names {
		description += describeTree(source, path.Join(filePath, name), offset, length)
	}
	return description
}

// drawRead returns a random path, a range, and the accesses of describeTree for them.
func drawRead(random *rand.Rand, paths []string, source disk.Disk) (read image.Access, accesses []image.Access) {
	read = image.Access{Kind: image.TreeAccess, Path: pickOne(random, paths...), Length: image.WholeLength}
	if kind, _ := source.GetKind(read.Path); kind == disk.File {
		read.Kind, read.Offset, read.Length = image.ContentAccess, pickOne[int64](random, 0, 0, 300, 4000), pickOne[int64](random, 1, 300, 9000)
	}
	for name := read.Path; name != "/"; name = path.Dir(name) {
		accesses = append(accesses, image.Access{Kind: image.LookupAccess, Path: "/disk" + name})
	}
	return read, append(accesses, image.Access{Kind: read.Kind, Path: path.Join("/disk", read.Path), Offset: read.Offset, Length: read.Length})
}

func TestFileViewAgreesWithRecoveryOfWholeImages(t *testing.T) {
	const maxStateCount = 60
	counts := runSeeds(t, func(random *rand.Rand, covered *coverage) (*testCase, error) {
		c := drawCase(random, []string{"ext4-ordered", "ext4-journal", "unordered", "btrfs"}, shortCallCount)
		if err := c.recordCase(t.Context(), random); err != nil {
			return c, err
		}
		var states []persistence.Set
		for state := range c.graph.EnumerateStates() {
			if states = append(states, slices.Clone(state)); len(states) > maxStateCount {
				return c, errUnusable
			}
			c.graph.CloseDownward(states[len(states)-1])
		}
		return c, c.compareFileView(random, covered, states)
	})
	if counts["other members of a class"] == 0 {
		t.Error("no class had two states")
	}
}

func (c *testCase) compareFileView(random *rand.Rand, covered *coverage, pairs []persistence.Set) error {
	program, inner, err := oracle.OpenFileSystem(trace.Indexed{Trace: c.trace, Order: c.graph.Order})
	if err != nil {
		return err
	}
	description, describeErr := fileview.DescribeFiles(guard.NewTable(c.graph), program, nestedFileSystem{inner}, explore.Options{})
	sectors := fileview.NewSectorTable(c.trace)
	sectors.CompressDescription(description)
	expansionErr := sectors.ExpandDescription(description)
	view, err := fileview.NewView(c.graph, description)
	if err := errors.Join(describeErr, expansionErr, err); err != nil {
		return err
	}
	paths, disks := []string{"/"}, make([]disk.Disk, len(pairs))
	for index, pair := range pairs {
		var files []image.File
		whole := program
		whole.Oracle = append(slices.Clip(whole.Oracle), fileview.NewReadPhase(nestedFileSystem{inner}, &files))
		task.RunProgram(whole, image.NewBuilder(c.graph).Build(pair).GetDisks(), func(int32) bool { return false })
		recovered, err := image.NewFromFiles(files, int64(c.options.SectorSize))
		if err != nil {
			return err
		}
		disks[index] = recovered.GetDisks()[0]
		expected := describeTree(disks[index], "/", 0, image.WholeLength)
		if built := view.Build(pair); built == nil || describeTree(built.GetDisks()[0], "/", 0, image.WholeLength) != expected {
			return fmt.Errorf("the view differs from the recovered files of the crash %+v", c.graph.EncodeCrash(pair))
		}
		for _, file := range files[1:] {
			paths = append(paths, file.Path[len("/disk"):])
		}
	}
	for index, pair := range pairs {
		read, accesses := drawRead(random, paths, disks[index])
		dependencies, expected := view.FindDependencies(pair, accesses), describeTree(disks[index], read.Path, read.Offset, read.Length)
		for otherIndex, other := range pairs {
			isOut := func(node persistence.Node) bool { return !other.Contains(node) }
			if otherIndex == index || slices.ContainsFunc(dependencies.In, isOut) || slices.ContainsFunc(dependencies.Out, other.Contains) {
				continue
			}
			if covered.addCount("other members of a class", 1); describeTree(disks[otherIndex], read.Path, read.Offset, read.Length) != expected {
				return fmt.Errorf("%+v differs within the class %+v", read, dependencies)
			}
		}
	}
	return nil
}
