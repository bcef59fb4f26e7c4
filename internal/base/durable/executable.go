package durable

import (
	"errors"
	"os"
	"syscall"
)

// WriteExecutable atomically creates a read-only, executable file at path, without syncing it.
func WriteExecutable(path string, write func(*os.File) error) error {
	return ReplaceFile(path, func(file *os.File) error {
		return errors.Join(write(file), file.Chmod(0o555), closeEveryDescriptor(file))
	})
}

// closeEveryDescriptor closes file and waits until the children that other goroutines forked have
// closed their inherited descriptors too. Until then, executing the file fails with ETXTBSY.
func closeEveryDescriptor(file *os.File) error {
	if err := errors.Join(syscall.Flock(int(file.Fd()), syscall.LOCK_EX), file.Close()); err != nil {
		return err
	}
	reader, err := os.Open(file.Name())
	if err != nil {
		return err
	}
	return errors.Join(syscall.Flock(int(reader.Fd()), syscall.LOCK_SH), reader.Close())
}
