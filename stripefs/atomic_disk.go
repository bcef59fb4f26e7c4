package stripefs

import "lakemoor.example/crashcut/sdk/disk"

// atomicDisk reports an error of a change to a name or attribute only if the change has not taken effect, as
// metadataServer assumes. Whether it persists is for the next sync to report.
type atomicDisk struct{ disk.Disk }

// checkEffect returns nil instead of a disk error if path has the expected kind.
func (d atomicDisk) checkEffect(err error, path string, expected disk.Kind) error {
	if isDiskError(err) {
		if kind, readErr := d.GetKind(path); readErr == nil && kind == expected {
			return nil
		}
	}
	return err
}

func (d atomicDisk) Create(path string) error {
	return d.checkEffect(d.Disk.Create(path), path, disk.File)
}

func (d atomicDisk) Mkdir(path string) error {
	return d.checkEffect(d.Disk.Mkdir(path), path, disk.Directory)
}

func (d atomicDisk) Unlink(path string) error {
	return d.checkEffect(d.Disk.Unlink(path), path, disk.Absent)
}

func (d atomicDisk) Rmdir(path string) error {
	return d.checkEffect(d.Disk.Rmdir(path), path, disk.Absent)
}

func (d atomicDisk) Rename(path, newPath string) error {
	return d.checkEffect(d.Disk.Rename(path, newPath), path, disk.Absent)
}

func (d atomicDisk) SetAttribute(path, name, value string) error {
	err := d.Disk.SetAttribute(path, name, value)
	if isDiskError(err) {
		if stored, _ := d.GetAttribute(path, name); stored == value {
			return nil
		}
	}
	return err
}
