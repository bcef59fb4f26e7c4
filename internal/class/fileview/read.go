package fileview

import (
	"path"
	"slices"

	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/fsview"
	"lakemoor.example/crashcut/sdk/task"
)

// readLength is the length of one read, a multiple of every sector size.
const readLength = 1 << 20

// fileReader reads all files of a whole image.
type fileReader struct {
	fileSystem fsview.FileSystem
	files      *[]image.File
	// convertSector returns the element of image.File.Sectors for each sector, in order.
	convertSector func(data []byte) []byte
}

// NewReadPhase returns a phase for whole images, which appends all files to *files with the read calls of applications.
func NewReadPhase(fileSystem fsview.FileSystem, files *[]image.File) task.Phase {
	return fileReader{fileSystem, files, func(data []byte) []byte { return data }}.newPhase()
}

// NewCompressingPhase is NewReadPhase, but omits the sectors that s has, and appends a number for each sector to *numbers.
func (s *SectorTable) NewCompressingPhase(fileSystem fsview.FileSystem, files *[]image.File, numbers *[]int64) task.Phase {
	return fileReader{fileSystem, files, func(data []byte) []byte {
		*numbers = append(*numbers, s.replaceSector(&data))
		return slices.Clone(data) // data would keep the whole read in memory.
	}}.newPhase()
}

func (r fileReader) newPhase() task.Phase {
	return task.Phase{Name: phaseName, Keys: []string{"/"}, Run: func(context task.Context, root string) error {
		return r.readDirectory(context, r.fileSystem.GetRoot(), root)
	}}
}

func (r fileReader) readDirectory(context task.Context, directory fsview.Node, prefix string) error {
	names, err := r.fileSystem.ListNames(context, directory)
	for _, name := range names {
		child, err := r.fileSystem.LookUpName(context, directory, name)
		if err != nil {
			return err
		}
		childPath := path.Join(prefix, name)
		*r.files = append(*r.files, image.File{Path: childPath, IsDirectory: child.Kind == disk.Directory})
		if child.Kind == disk.Directory {
			err = r.readDirectory(context, child, childPath)
		} else {
			err = r.readFile(context, r.fileSystem.OpenFile(child), &(*r.files)[len(*r.files)-1])
		}
		if err != nil {
			return err
		}
	}
	return err
}

func (r fileReader) readFile(context task.Context, source *fsview.File, file *image.File) error {
	for {
		data, err := source.ReadRange(context, file.Size, readLength)
		for sector := range slices.Chunk(viewBytes(data), int(source.SectorSize)) {
			file.Sectors = append(file.Sectors, r.convertSector(sector))
		}
		file.Size += int64(len(data))
		if len(data) < readLength || err != nil {
			return err
		}
	}
}
