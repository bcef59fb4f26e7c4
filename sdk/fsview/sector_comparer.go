package fsview

import "lakemoor.example/crashcut/sdk/task"

// SectorComparer is a FileReader that can compare many sectors without reading each.
type SectorComparer interface {
	// CompareSectors is File.HoldsData for whole sectors below the size of the file. It does not branch unless isDecided.
	CompareSectors(context task.Context, key string, offset int64, expected string) (isEqual, isDecided bool)
}

// holdsDataBelowSize is HoldsData for a range that is known to be below the size.
func (f *File) holdsDataBelowSize(context task.Context, key string, offset int64, expected string) (bool, error) {
	start := (f.SectorSize - offset%f.SectorSize) % f.SectorSize
	end := int64(len(expected)) - (offset+int64(len(expected)))%f.SectorSize
	comparer, canCompare := f.FileReader.(SectorComparer)
	if !canCompare || start >= end {
		return f.HoldsData(context, key, offset, expected)
	}
	switch isEqual, isDecided := comparer.CompareSectors(context, key, offset+start, expected[start:end]); {
	case !isDecided:
		return f.HoldsData(context, key, offset, expected)
	case !isEqual:
		return false, nil
	}
	if start > 0 {
		if isEqual, err := f.HoldsData(context, key+"/first", offset, expected[:start]); !isEqual || err != nil {
			return false, err
		}
	}
	if end == int64(len(expected)) {
		return true, nil
	}
	return f.HoldsData(context, key+"/last", offset+end, expected[end:])
}
