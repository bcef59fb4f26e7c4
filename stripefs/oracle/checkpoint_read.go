package oracle

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	"lakemoor.example/crashcut/checkpoint"
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/fsview"
	"lakemoor.example/crashcut/sdk/record"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/stripefs"
)

// rankRead is one call of the checkpoint library that returns the bytes of one rank.
//
// The library reads an extent at once, so the call has a result per combination of lost sectors. Where
// the library stores a rank's bytes verbatim and returns whatever the extent holds, one comparison of
// the extent predicts all those results. On a whole image the call always runs, so the audit tests the prediction.
type rankRead struct {
	judge
	directory string
	rank      int
	// readData calls function, which is public in the library.
	readData func(client *stripefs.Client) ([]byte, error)
	function any

	// predictFailure sets the remaining fields if the bytes were stored verbatim. mismatch is the result of CompareData.
	extent   checkpoint.Extent
	step     *savedStep
	mismatch string
	isIntact bool
}

// predictFailure returns the failure of readData if that follows from a comparison of the extent in found.
func (r *rankRead) predictFailure(found *checkpoint.Step, step *savedStep) (err error) {
	if r.replacement != nil {
		err = r.compareExtent(r.directory, found, step, r.rank)
		r.isIntact = err == nil
		return err
	}
	saved, extent := step.ranks[r.rank], found.GetExtent(r.directory, r.rank)
	if !saved.isVerbatim || extent.Length != int64(len(saved.call.Data)) {
		return nil
	}
	r.extent, r.step = extent, step
	if r.mismatch, err = r.newView(r.context).CompareData(extent.Path, extent.Offset, saved.getBlob()); err != nil {
		return wrapError(err, damageRestoreFailed, extent.Path)
	}
	r.isIntact = r.mismatch == ""
	if r.mismatch != fsview.MismatchContent && r.mismatch != fsview.MismatchShort || task.IsConcrete(r.context) {
		return nil
	}
	for _, fill := range []byte{0, 0xa5} {
		if !r.ignoresContent(fill) {
			return nil
		}
	}
	return r.newMismatchFailure()
}

// ignoresContent runs readData as if every stored byte of the extent's file were fill. It reports
// whether the library returns those bytes, or rejects a short file.
func (r *rankRead) ignoresContent(fill byte) bool {
	node, err := r.newView(r.context).ResolvePath(r.extent.Path)
	disks := &filledDisks{context: r.context, fill: fill, isFilled: map[localPath]bool{}, isLearning: true}
	filled := make([]byte, r.extent.Length)
	task.ChargeWork(r.context, r.extent.Length) // Its copies take about 1 ns per byte.
	if err != nil || stripefs.NewLocalClient(disks).ReadSparse(getEntry(node), filled, r.extent.Offset) != nil {
		return false
	}
	disks.isLearning = false
	data, err := r.readData(stripefs.NewLocalClient(disks))
	if r.mismatch == fsview.MismatchShort {
		return err != nil
	}
	return err == nil && bytes.Equal(data, filled)
}

func (r *rankRead) describeSavedData(step *savedStep) string {
	return fmt.Sprintf("the %d bytes that rank %d saved in step %d", len(step.ranks[r.rank].call.Data), r.rank, step.number)
}

func (r *rankRead) newMismatchFailure() error {
	expected, description := r.step.ranks[r.rank].getBlob(), r.describeSavedData(r.step)
	return r.newView(r.context).
		NewMismatchFailure(damageCheckpointCorrupt, r.extent.Path, r.extent.Offset, expected, description, r.mismatch)
}

// describeError returns the failure for an error of readData. If the extent is intact, it names the library's last read.
func (r *rankRead) describeError(err error) error {
	if r.mismatch != "" {
		return r.newMismatchFailure()
	}
	err = wrapError(err, damageRestoreFailed, cmp.Or(r.extent.Path, r.directory))
	if failure, isFailure := errors.AsType[*task.Failure](err); isFailure && r.isIntact && r.replacement == nil {
		failure.Site = record.GetFunctionSite(r.function)
		_, _ = r.readData(stripefs.NewLocalClient(libraryCallDisks{r.context, &failure.Site}))
	}
	return err
}

// compareData requires that data, the result of readData, is what the rank saved in step.
func (r *rankRead) compareData(data []byte, step *savedStep) error {
	if bytes.Equal(data, step.ranks[r.rank].call.Data) {
		return nil
	}
	if r.mismatch != "" {
		return r.newMismatchFailure()
	}
	failure := newFailure(damageCheckpointCorrupt, cmp.Or(r.extent.Path, r.directory), r.describeSavedData(step), fsview.MismatchContent)
	if r.isIntact {
		failure.Site = record.GetFunctionSite(r.function)
	}
	return failure
}

// localPath is a file or a directory on one server.
type localPath struct {
	server int
	path   string
}

// filledDisks replaces the content of the local files that are read while isLearning is set.
type filledDisks struct {
	context    task.Context
	fill       byte
	isFilled   map[localPath]bool
	isLearning bool
}

func (d *filledDisks) GetDisk(server int) disk.Disk {
	return filledDisk{Disk: d.context.GetDisk(server), disks: d, server: server}
}

type filledDisk struct {
	disk.Disk
	disks  *filledDisks
	server int
}

func (d filledDisk) ReadAt(path string, buffer []byte, offset int64) (int, error) {
	key := localPath{d.server, path}
	if !d.disks.isLearning && !d.disks.isFilled[key] {
		return d.Disk.ReadAt(path, buffer, offset)
	}
	d.disks.isFilled[key] = true
	return copy(buffer, bytes.Repeat([]byte{d.disks.fill}, len(buffer))), nil
}

// libraryCallDisks stores in site the line of the checkpoint library that causes each disk call.
type libraryCallDisks struct {
	context task.Context
	site    *record.Site
}

func (d libraryCallDisks) GetDisk(server int) disk.Disk {
	return &disk.Observed{Inner: d.context.GetDisk(server), Observe: func(disk.Call) { *d.site = findCallerSite("checkpoint") }}
}
