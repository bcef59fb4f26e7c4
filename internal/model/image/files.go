package image

import (
	"fmt"
	"path"

	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/sdk/disk"
)

// File is a file or a directory of a recovered file system.
type File struct {
	Path        string
	IsDirectory bool
	Size        int64
	// Sectors holds the content. Missing bytes are zeros.
	Sectors [][]byte
}

// NewFromFiles returns an image that has a disk for each directory in the root. Each directory precedes its
// entries in files, whose memory the image shares.
func NewFromFiles(files []File, sectorSize int64) (*Image, error) {
	result := &Image{trace: &trace.Trace{}, inodes: make([]*inode, 1+len(files))}
	directories := map[string]*inode{}
	for index, file := range files {
		id, n, parent := persistence.Inode(1+index), &inode{kind: disk.File}, path.Dir(file.Path)
		switch {
		case disk.ValidatePath(file.Path) != nil || file.Path == "/" || file.Size < 0 || file.Size > trace.MaxFileSize:
			return nil, fmt.Errorf("the recovered file %.300q has an invalid path or size", file.Path)
		case parent == "/" && file.IsDirectory:
			result.disks = append(result.disks, memoryDisk{name: file.Path[1:], sectorSize: sectorSize, root: id, inodes: result.inodes})
		case directories[parent] == nil:
			return nil, fmt.Errorf("the recovered file %.300q is in no traced directory", file.Path)
		default:
			directories[parent].entries.setValue(path.Base(file.Path), id)
		}
		if result.inodes[id] = n; file.IsDirectory {
			n.kind, directories[file.Path] = disk.Directory, n
			continue
		}
		arena := make(sectorArena, 0, len(file.Sectors))
		n.sectors = make(sortedMap[int64, *sector], len(file.Sectors))
		for index, data := range file.Sectors {
			n.sectors[index].key, n.sectors[index].value = int64(index)*sectorSize, arena.newSector(data[:min(int64(len(data)), sectorSize)])
		}
		n.sectors.removeAbsent()
		n.setSize(file.Size, sectorSize)
	}
	return result, nil
}
