package disk

// RangeSyncer is a Disk that can sync a part of a file.
type RangeSyncer interface {
	// SyncRange is Fdatasync without the data of the pages that the length bytes at offset do not touch.
	SyncRange(path string, offset, length int64) error
}
