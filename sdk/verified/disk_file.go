package verified

import (
	"strconv"
	"strings"
	"sync"

	"lakemoor.example/crashcut/sdk/fsview"
	"lakemoor.example/crashcut/sdk/task"
)

// pageSize is the largest sector size.
const pageSize = 4096

var (
	zeroPage = strings.Repeat("\x00", pageSize)
	pagePool = sync.Pool{New: func() any { return new([pageSize]byte) }}
)

// OpenDiskFile returns the file at path on the disk of server. It reads nothing.
func OpenDiskFile(context task.Context, server int, path string) *fsview.File {
	sectorSize := int64(pageSize)
	if engine := getClassContext(context); engine != nil {
		sectorSize = engine.GetSectorSize(server)
	}
	return fsview.NewFile("disk/"+strconv.Itoa(server)+path, sectorSize, diskFile{server, path})
}

// diskFile implements fsview.FileReader.
type diskFile struct {
	server int
	path   string
}

func (f diskFile) GetSize(context task.Context) (int64, error) {
	return context.GetDisk(f.server).GetSize(f.path)
}

func (f diskFile) ReadPiece(context task.Context, offset, length int64) (string, error) {
	page := pagePool.Get().(*[pageSize]byte)
	defer pagePool.Put(page)
	count, err := context.GetDisk(f.server).ReadAt(f.path, page[:length], offset)
	if string(page[:count]) == zeroPage[:count] {
		return zeroPage[:length], err
	}
	clear(page[count:length])
	return string(page[:length]), err
}

func (f diskFile) ReadRange(context task.Context, offset, length int64) (string, error) {
	if length < 0 {
		size, err := f.GetSize(context)
		if length = max(0, size-offset); err != nil {
			return "", err
		}
	}
	data := make([]byte, length)
	count, err := context.GetDisk(f.server).ReadAt(f.path, data, offset)
	return viewString(data[:count]), err
}
