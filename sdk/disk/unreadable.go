package disk

// Unreadable is a Disk whose reads all return Err.
type Unreadable struct {
	Disk
	Err error
}

// GetKind implements Disk.
func (d Unreadable) GetKind(string) (Kind, error) { return Absent, d.Err }

// GetSize implements Disk.
func (d Unreadable) GetSize(string) (int64, error) { return 0, d.Err }

// List implements Disk.
func (d Unreadable) List(string) ([]string, error) { return nil, d.Err }

// ReadAt implements Disk.
func (d Unreadable) ReadAt(string, []byte, int64) (int, error) { return 0, d.Err }

// GetAttribute implements Disk.
func (d Unreadable) GetAttribute(string, string) (string, error) { return "", d.Err }
