package fsview

import "lakemoor.example/crashcut/sdk/task"

// ListElements returns the elements that read the bytes from start to end, one per sector.
func (f *File) ListElements(start, end int64) []task.Element {
	elements := make([]task.Element, f.countSectors(start, end))
	for index := range elements {
		elements[index], _, _ = f.getPiece(start, end, index)
	}
	return elements
}
