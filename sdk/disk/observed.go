package disk

// Call describes one method call on a Disk, without the bytes that it transfers.
type Call struct {
	Method string
	// Argument is the second path or the attribute name.
	Path, Argument string
	// Offset is the position of a transfer, or the size of Truncate and Trim.
	Offset  int64
	Length  int
	IsWrite bool
}

// IsSync reports whether the call makes earlier changes durable.
func (c Call) IsSync() bool {
	return c.Method == "Fsync" || c.Method == "Fdatasync" || c.Method == "Syncfs"
}

// Observed is a Disk that reports each call to Observe before it forwards it to Inner.
type Observed struct {
	Inner   Disk
	Observe func(Call)
}

func (o *Observed) beginCall(call Call) Disk {
	o.Observe(call)
	return o.Inner
}

// GetKind implements Disk.
func (o *Observed) GetKind(path string) (Kind, error) {
	return o.beginCall(Call{Method: "GetKind", Path: path}).GetKind(path)
}

// GetSize implements Disk.
func (o *Observed) GetSize(path string) (int64, error) {
	return o.beginCall(Call{Method: "GetSize", Path: path}).GetSize(path)
}

// List implements Disk.
func (o *Observed) List(path string) ([]string, error) {
	return o.beginCall(Call{Method: "List", Path: path}).List(path)
}

// ReadAt implements Disk.
func (o *Observed) ReadAt(path string, buffer []byte, offset int64) (int, error) {
	return o.beginCall(Call{Method: "ReadAt", Path: path, Offset: offset, Length: len(buffer)}).ReadAt(path, buffer, offset)
}

// GetAttribute implements Disk.
func (o *Observed) GetAttribute(path, name string) (string, error) {
	return o.beginCall(Call{Method: "GetAttribute", Path: path, Argument: name}).GetAttribute(path, name)
}

// Create implements Disk.
func (o *Observed) Create(path string) error {
	return o.beginCall(Call{Method: "Create", Path: path, IsWrite: true}).Create(path)
}

// Mkdir implements Disk.
func (o *Observed) Mkdir(path string) error {
	return o.beginCall(Call{Method: "Mkdir", Path: path, IsWrite: true}).Mkdir(path)
}

// Link implements Disk.
func (o *Observed) Link(path, newPath string) error {
	return o.beginCall(Call{Method: "Link", Path: path, Argument: newPath, IsWrite: true}).Link(path, newPath)
}

// Unlink implements Disk.
func (o *Observed) Unlink(path string) error {
	return o.beginCall(Call{Method: "Unlink", Path: path, IsWrite: true}).Unlink(path)
}

// Rmdir implements Disk.
func (o *Observed) Rmdir(path string) error {
	return o.beginCall(Call{Method: "Rmdir", Path: path, IsWrite: true}).Rmdir(path)
}

// Rename implements Disk.
func (o *Observed) Rename(path, newPath string) error {
	return o.beginCall(Call{Method: "Rename", Path: path, Argument: newPath, IsWrite: true}).Rename(path, newPath)
}

// WriteAt implements Disk.
func (o *Observed) WriteAt(path string, data []byte, offset int64) error {
	return o.beginCall(Call{Method: "WriteAt", Path: path, Offset: offset, Length: len(data), IsWrite: true}).WriteAt(path, data, offset)
}

// Truncate implements Disk.
func (o *Observed) Truncate(path string, size int64) error {
	return o.beginCall(Call{Method: "Truncate", Path: path, Offset: size, IsWrite: true}).Truncate(path, size)
}

// Trim implements Disk.
func (o *Observed) Trim(path string, size int64) error {
	return o.beginCall(Call{Method: "Trim", Path: path, Offset: size, IsWrite: true}).Trim(path, size)
}

// SetAttribute implements Disk.
func (o *Observed) SetAttribute(path, name, value string) error {
	return o.beginCall(Call{Method: "SetAttribute", Path: path, Argument: name, IsWrite: true}).SetAttribute(path, name, value)
}

// Fsync implements Disk.
func (o *Observed) Fsync(path string) error {
	return o.beginCall(Call{Method: "Fsync", Path: path}).Fsync(path)
}

// Fdatasync implements Disk.
func (o *Observed) Fdatasync(path string) error {
	return o.beginCall(Call{Method: "Fdatasync", Path: path}).Fdatasync(path)
}

// Syncfs implements Disk.
func (o *Observed) Syncfs() error { return o.beginCall(Call{Method: "Syncfs"}).Syncfs() }
