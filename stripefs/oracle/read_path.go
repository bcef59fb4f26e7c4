package oracle

import (
	"cmp"
	"fmt"
	"maps"
	"path"
	"slices"
	"sort"
	"sync"

	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/fsview"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/stripefs"
)

// The other tasks read one entry or sector at a time, so they never run the client's code for
// paths, listings and long reads. The tasks here do, where a file or directory is durable and has
// one chosen content, so that those calls have one result.

// shortReadLength is the length of the reads across a stripe unit's end and the file's end.
const shortReadLength = 200

// probedHoleLength is the number of bytes after the last write that checkLongReads reads. It exceeds one row of the default layout.
const probedHoleLength = 704 << 10

// selectReadProbes marks one file of each size that can be durable in its final state.
func (h *history) selectReadProbes() {
	files := slices.DeleteFunc(slices.Clone(h.objectList), func(file *object) bool {
		return file.content.writtenEnd == 0 || file.removals.isPossible() ||
			slices.ContainsFunc(file.content.updates, func(u *update) bool { return !u.durability.isPossible() })
	})
	sizes := map[*object]int64{}
	for _, file := range files {
		sizes[file] = file.content.getFinalSize()
	}
	slices.SortStableFunc(files, func(a, b *object) int { return cmp.Compare(sizes[b], sizes[a]) })
	files = slices.CompactFunc(files, func(a, b *object) bool { return sizes[a] == sizes[b] })
	for _, file := range files {
		file.getProbeBytes = sync.OnceValue(func() string {
			return viewString(file.content.getFinalBytes(min(sizes[file], file.content.writtenEnd+probedHoleLength)))
		})
	}
}

// getFinalSize returns the size after all updates, in the order in which they began.
func (c *content) getFinalSize() (size int64) {
	for _, current := range c.updates {
		if current.data == nil || current.extent > size {
			size = current.extent
		}
	}
	return size
}

// getFinalBytes returns the first length bytes after all updates, in the order in which they began.
func (c *content) getFinalBytes(length int64) []byte {
	data := make([]byte, length)
	for _, current := range c.segments {
		if last := current.updates[len(current.updates)-1]; current.start < length && last.data != nil {
			copy(data[current.start:min(current.end, length)], last.data[current.start-last.call.Offset:])
		}
	}
	return data
}

// checkLongReads requires that reads of several sectors agree with reads of single ones.
func (j judge) checkLongReads(file *object, handle stripefs.Entry) error {
	h, updates := j.history, file.content.updates
	isDurable, err := j.context.HoldsForAll(encodeKey('u', "", int64(file.index)), len(updates), func(context task.Context, index int) (bool, error) {
		return judge{history: h, context: context}.isMet(&updates[index].durability)
	})
	if !isDurable || err != nil {
		return err
	}
	client, size := stripefs.NewLocalClient(j.context), file.content.getFinalSize()
	if recoveredSize, err := client.GetSize(handle); recoveredSize != size || err != nil {
		return err
	}
	expected := file.getProbeBytes()
	if isFinal, err := j.startsWith(file, handle, expected); !isFinal || err != nil {
		return err
	}
	length, buffer := int64(len(expected)), make([]byte, len(expected))
	for _, extent := range [][2]int64{{0, length}, {handle.Layout.StripeSize - shortReadLength/2, shortReadLength}} {
		start, end := min(extent[0], length), min(extent[0]+extent[1], length)
		clear(buffer[:end-start])
		count, err := client.Read(handle, buffer[:end-start], start)
		if err != nil {
			return err
		}
		if string(buffer[:count]) != expected[start:end] {
			return attributeError(fsview.NewWrongReadFailure(file.path, start, end-start), (*stripefs.Client).ReadSparse)
		}
	}
	remaining := min(size, shortReadLength) / 2
	data, err := client.ReadAll(handle, size-remaining, 2*remaining)
	if err != nil || int64(len(data)) == remaining {
		return err
	}
	failure := newFailure(damageWrongRead, file.path, fmt.Sprintf("%d bytes from a read across the end of the file", remaining), fmt.Sprint(len(data), " bytes"))
	return attributeError(failure, (*stripefs.Client).ReadAll)
}

// listingProbe is the time at which checkListing reads a directory: after the calls below callIndex.
type listingProbe struct {
	callIndex, nameCount int
	// path leads to the directory at that time.
	path string
}

// selectListingProbes gives each directory the last of its syncs with the most names. The end of the
// setup counts as a sync of all directories.
func (h *history) selectListingProbes() {
	nameCounts := map[*object]int{}
	changes := make([][]*location, len(h.trace.Calls))
	for _, entry := range h.locations {
		for index, current := range entry.updates[1:] {
			if (entry.updates[index].destination == entry) != (current.destination == entry) {
				changes[current.callIndex] = append(changes[current.callIndex], entry)
			}
		}
	}
	offerProbe := func(directory *object, callIndex int, directoryPath string) {
		if count := nameCounts[directory]; count > 0 && count >= directory.listing.nameCount {
			directory.listing = listingProbe{callIndex, count, directoryPath}
		}
	}
	isSetup := true
	for index := range h.trace.Calls {
		call := &h.trace.Calls[index]
		if isSetup && call.Begin != trace.None {
			isSetup = false
			for directory := range nameCounts {
				offerProbe(directory, index, directory.path)
			}
		}
		if call.Name == "fsync_dir" && !isSetup {
			offerProbe(h.objects[call.FileID], index, call.Path)
		}
		for _, entry := range changes[index] {
			if entry.isOccupiedBefore(index) {
				nameCounts[entry.directory]--
			} else {
				nameCounts[entry.directory]++
			}
		}
	}
}

// checkListing requires that a directory's listing and the paths of its names agree with its entries.
func (j judge) checkListing(directory *object) error {
	h, probe, names := j.history, directory.listing, slices.Sorted(maps.Keys(directory.children))
	isAtProbe, err := j.context.HoldsForAll(encodeKey('l', "", int64(directory.index)), len(names), func(context task.Context, index int) (bool, error) {
		inner, entry := judge{history: h, context: context}, directory.children[names[index]]
		last := entry.findLastUpdate(probe.callIndex)
		if last+1 < len(entry.updates) && inner.hasStarted(entry.updates[last+1]) {
			return false, nil
		}
		isDurable, err := inner.isMet(&entry.updates[last].durability)
		return isDurable && isOccupied(context, entry) == entry.isOccupiedBefore(probe.callIndex), err
	})
	if !isAtProbe || err != nil {
		return err
	}
	if node, err := h.newView(j.context).ResolvePath(probe.path); uint64(getEntry(node).ID) != directory.id || err != nil {
		return err
	}
	expected := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !directory.children[name].isOccupiedBefore(probe.callIndex) })
	listed, err := stripefs.NewLocalClient(j.context).ListPath(probe.path)
	if err != nil {
		return err
	}
	// The walk reports the names that no call made.
	if listed = slices.DeleteFunc(listed, func(name string) bool { return directory.children[name] == nil }); !slices.Equal(listed, expected) {
		failure := newFailure(damageWrongRead, probe.path, fmt.Sprintf("a listing of its %d names in order", len(expected)), fmt.Sprintf("a different one of %d names", len(listed)))
		return attributeError(failure, (*stripefs.Client).ListPath)
	}
	j.context.ForEach(len(expected), func(context task.Context, index int) error {
		name := path.Join(probe.path, expected[index])
		return wrapError(checkOpen(stripefs.NewLocalClient(context), stripefs.ID(directory.id), name), damageUnreadable, name)
	})
	return nil
}

// checkOpen requires that the path name, if directory has a file under it, opens that file. The
// caller has checked that the path of the parent leads to directory.
func checkOpen(client *stripefs.Client, directory stripefs.ID, name string) error {
	entry, err := client.Lookup(directory, path.Base(name))
	if err != nil || entry.Kind != disk.File {
		return err
	}
	opened, err := client.Open(name)
	if err != nil || opened.Entry == entry {
		return err
	}
	failure := newFailure(damageWrongRead, name, "the file that its directory has under this name", "another one")
	return attributeError(failure, (*stripefs.Client).Open)
}

// findLastUpdate returns the index of the last update by a call below callIndex.
func (l *location) findLastUpdate(callIndex int) int {
	return sort.Search(len(l.updates), func(index int) bool { return l.updates[index].callIndex >= callIndex }) - 1
}

func (l *location) isOccupiedBefore(callIndex int) bool {
	return l.updates[l.findLastUpdate(callIndex)].destination == l
}
