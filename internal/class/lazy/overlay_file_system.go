package lazy

import (
	"maps"
	"slices"
	"sort"
	"strings"

	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/fsview"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
)

// overlayFileSystem shows an Overlay to the queries and tasks that branch on each result.
type overlayFileSystem struct {
	fsview.FileSystem
	*Overlay
}

// WrapView returns stored with the changes of o. Its context must be a task.OverlayContext.
func (o *Overlay) WrapView(stored fsview.View) fsview.View {
	return fsview.View{Context: stored.Context, FileSystem: overlayFileSystem{stored.FileSystem, o}, Scope: "restart/"}
}

// getStoredFileSystem undoes WrapView.
func getStoredFileSystem(view fsview.View) fsview.FileSystem {
	if wrapped, isWrapped := view.FileSystem.(overlayFileSystem); isWrapped {
		return wrapped.FileSystem
	}
	return view.FileSystem
}

func decideCondition(context task.Context, test condition) bool {
	return context.(task.OverlayContext).BranchOnCondition(test)
}

// decideCase returns the index of the one of count conditions that holds.
func decideCase(context task.Context, count int, getCondition func(index int) condition) (index int) {
	for index < count-1 && !decideCondition(context, getCondition(index)) {
		index++
	}
	return index
}

func (f overlayFileSystem) LookUpName(context task.Context, directory fsview.Node, name string) (node fsview.Node, err error) {
	changed, isNew := f.entries[directory.Handle][name], f.isNewDirectory[directory.Handle]
	switch {
	case changed != nil && (isNew || !decideCondition(context, f.IsBypassed)):
		cases := listCases(changed)
		node = cases[decideCase(context, len(cases), func(index int) condition { return cases[index].condition })].value.(nodeValue).node
	case !isNew:
		node, err = f.FileSystem.LookUpName(context, directory, name)
	}
	if versions := f.versions[node.Handle]; versions != nil && (isNew || !decideCondition(context, f.IsBypassed)) {
		node = versions[decideCase(context, len(versions), func(index int) condition { return versions[index].condition })].node
	}
	return node, err
}

func (f overlayFileSystem) ListNames(context task.Context, directory fsview.Node) (names []string, err error) {
	if !f.isNewDirectory[directory.Handle] {
		if names, err = f.FileSystem.ListNames(context, directory); err != nil {
			return nil, err
		}
	}
	changed := f.entries[directory.Handle]
	names = slices.DeleteFunc(names, func(name string) bool { return changed[name] != nil })
	for _, name := range slices.Sorted(maps.Keys(changed)) {
		node, err := f.LookUpName(context, directory, name)
		if err != nil {
			return nil, err
		}
		if node.Kind != disk.Absent {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names, nil
}

func (f overlayFileSystem) SpawnForEachName(context task.Context, phase, keyPrefix string, directory fsview.Node) error {
	if f.entries[directory.Handle] == nil && !f.isNewDirectory[directory.Handle] {
		return f.FileSystem.SpawnForEachName(context, phase, keyPrefix, directory)
	}
	names, err := f.ListNames(context, directory)
	for _, name := range names {
		context.Spawn(phase, keyPrefix+name)
	}
	return err
}

func (f overlayFileSystem) OpenFile(file fsview.Node) *fsview.File {
	if content := f.getContent(file); content != nil {
		opened := fsview.NewFile(file.Handle, trace.PageSize, contentReader{content})
		opened.IsInOverlay = true
		return opened
	}
	return f.FileSystem.OpenFile(file)
}

// contentReader implements fsview.FileReader for a version of a file.
type contentReader struct{ content *text }

// decideSize returns size in the current run.
func decideSize(context task.Context, size number) int64 {
	sizes := size.listValues()
	return sizes[sort.Search(len(sizes)-1, func(index int) bool { return !decideCondition(context, size.testAtLeast(sizes[index+1])) })]
}

// decideLength avoids the thresholds of an encoded string, which take a condition for each pair of a segment and a length.
func (r contentReader) decideLength(context task.Context) int64 {
	if d, start := r.content.findEncodedRange(); d != nil {
		return max(0, int64(len(decidePrefix(context, d, start+r.content.length.maximum)))-start)
	}
	return decideSize(context, r.content.length)
}

func (r contentReader) GetSize(context task.Context) (int64, error) {
	return r.decideLength(context), nil
}

// ReadPiece does not clear the bytes beyond the size: every reader in package fsview tests the size first.
func (r contentReader) ReadPiece(context task.Context, offset, length int64) (string, error) {
	var parts []string
	stored := cutRange(r.content, offset, offset+length)
	for position := int64(0); position < length; {
		if located, count := stored.locateInSource(position); located.source.encoded != nil {
			count = min(count, length-position)
			padded := make([]byte, located.offset+count)
			copy(padded, decidePrefix(context, located.source.encoded, located.offset+count))
			parts, position = append(parts, string(padded[located.offset:])), position+count
			continue
		}
		c, start, count := stored.locateByte(position)
		variant := decideCase(context, len(c.variants), func(index int) condition { return c.conditions[index] })
		parts, position = append(parts, c.variants[variant][start:start+count]), position+count
	}
	return strings.Join(parts, ""), nil
}

// decidePrefix returns up to length leading bytes of d in the current run, without the cells of those bytes.
func decidePrefix(context task.Context, d *encodedData, length int64) (content []byte) {
	for index := 0; index < len(d.segments) && int64(len(content)) < length; index++ {
		if current := d.segments[index]; decideCondition(context, current.condition) {
			content = append(content, current.content...)
		}
	}
	return content[:min(length, int64(len(content)))]
}

func (r contentReader) ReadRange(context task.Context, offset, length int64) (string, error) {
	available := max(0, r.decideLength(context)-offset)
	if length < 0 || length > available {
		length = available
	}
	return r.ReadPiece(context, offset, length)
}
