package stripefs

import (
	"fmt"

	"lakemoor.example/crashcut/sdk/checksum"
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/fsview"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/verified"
)

// ChecksummedRange is a part of a file with the checksum of its expected content.
type ChecksummedRange struct {
	Path           string
	Offset, Length int64
	Sum            checksum.Sum
}

// VerifyRanges reports whether every range exists and has its checksum. The class engine evaluates
// it in time linear in the data, where a read of n unsynced sectors has 2^n results.
func (c *Client) VerifyRanges(algorithm checksum.Algorithm, ranges []ChecksummedRange) (bool, error) {
	context, _ := c.local.disks.(task.Context)
	view, isView := c.network.(viewNetwork)
	if isView {
		context = view.Context
	}
	if context != nil {
		key := "stripefs.verify/" + fsview.HashString(fmt.Sprint(algorithm, ranges))
		return context.HoldsForAll(key, len(ranges), func(context task.Context, index int) (bool, error) {
			if isView {
				return NewViewClient(fsview.View{Context: context, FileSystem: view.FileSystem}).verifyRange(algorithm, ranges[index])
			}
			return NewLocalClient(context).verifyRange(algorithm, ranges[index])
		})
	}
	for _, current := range ranges {
		if isValid, err := c.verifyRange(algorithm, current); !isValid || err != nil {
			return false, err
		}
	}
	return true, nil
}

func (c *Client) verifyRange(algorithm checksum.Algorithm, r ChecksummedRange) (bool, error) {
	file, err := c.LookupPath(r.Path)
	if err != nil || file.Kind != disk.File {
		return false, err
	}
	if view, isView := c.network.(viewNetwork); isView && r.Length > 0 {
		opened := view.FileSystem.OpenFile(fsview.Node{Kind: disk.File, Handle: file.ID.String()})
		return verified.VerifyRange(view.Context, opened, r.Offset, r.Length, algorithm, r.Sum)
	}
	if context, isInTask := c.local.disks.(task.Context); isInTask && r.Length > 0 {
		sectorSize := verified.OpenDiskFile(context, MetadataServerCount, formatPath).SectorSize
		return verified.VerifyRange(
			context,
			fsview.NewFile(file.String(), sectorSize, taskReader{file}),
			r.Offset,
			r.Length,
			algorithm,
			r.Sum,
		)
	}
	data, err := c.ReadAll(file, r.Offset, r.Length)
	return int64(len(data)) == r.Length && verified.ComputeSum(algorithm, data) == r.Sum, err
}

// taskReader implements fsview.FileReader.
type taskReader struct{ file Entry }

func (r taskReader) GetSize(context task.Context) (int64, error) {
	return NewLocalClient(context).GetSize(r.file)
}

func (r taskReader) ReadPiece(context task.Context, offset, length int64) (string, error) {
	piece := make([]byte, length)
	err := NewLocalClient(context).ReadSparse(r.file, piece, offset)
	return string(piece), err
}

func (r taskReader) ReadRange(context task.Context, offset, length int64) (string, error) {
	data, err := NewLocalClient(context).ReadAll(r.file, offset, length)
	return string(data), err
}
