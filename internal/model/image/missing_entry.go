package image

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"

	"lakemoor.example/crashcut/internal/model/persistence"
)

// ErrEntryRemoved voids a replay, to which the missing file would seem to be an effect of the crash.
var ErrEntryRemoved = errors.New("another program has removed scratch files during a replay")

// CheckEntries returns ErrEntryRemoved if directory lacks an entry of the image. It skips the subtrees at removedPaths,
// which have the form /SERVERNAME/PATH.
func (i *Image) CheckEntries(directory string, removedPaths []string) error {
	var checkEntry func(source *memoryDisk, id persistence.Inode, entryPath string) error
	checkEntry = func(source *memoryDisk, id persistence.Inode, entryPath string) error {
		if slices.Contains(removedPaths, entryPath) {
			return nil
		}
		if _, err := os.Lstat(directory + entryPath); errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%w: %w", ErrEntryRemoved, err)
		}
		for _, entry := range source.getInode(id).entries {
			if err := checkEntry(source, entry.value, path.Join(entryPath, entry.key)); err != nil {
				return err
			}
		}
		return nil
	}
	for index := 0; index < len(i.disks) && !slices.Contains(removedPaths, "/"); index++ {
		if err := checkEntry(&i.disks[index], i.disks[index].root, "/"+i.disks[index].name); err != nil {
			return err
		}
	}
	return nil
}
