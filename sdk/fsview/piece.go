package fsview

import "lakemoor.example/crashcut/sdk/task"

// GetRange returns the element that reads the bytes from start to end, which lie in one sector.
func (f *File) GetRange(start, end int64) task.Element {
	element, _, _ := f.getPiece(start, end, 0)
	return element
}
