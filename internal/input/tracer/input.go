package tracer

import (
	"errors"
	"fmt"
	"io"
	"os"
)

func openNullDevice() (*os.File, error) { return os.Open(os.DevNull) }

// findSeekableInput returns runner.openInput, or nil if stdin is a stream that can be read only once.
// A rerun gets a copy of a regular file, because a descriptor from outside the sandbox is on a writable mount.
func findSeekableInput(stdin io.Reader, scratchDirectory string) func() (*os.File, error) {
	if stdin == nil {
		return openNullDevice
	}
	input, isFile := stdin.(*os.File)
	if !isFile {
		return nil
	}
	offset, err := input.Seek(0, io.SeekCurrent)
	initial, statErr := input.Stat()
	if err != nil || statErr != nil {
		return nil
	}
	return func() (*os.File, error) {
		if info, err := input.Stat(); err == nil && info.Mode().IsRegular() && !info.ModTime().Equal(initial.ModTime()) {
			return nil, errors.New("it changes the file of its standard input")
		}
		reopened, err := os.Open(fmt.Sprint("/proc/self/fd/", input.Fd()))
		if err == nil && initial.Mode().IsRegular() {
			defer reopened.Close()
			reopened, err = copyToUnlinkedFile(reopened, scratchDirectory)
		}
		if err == nil {
			_, err = reopened.Seek(offset, io.SeekStart)
		}
		return reopened, err
	}
}

func copyToUnlinkedFile(source io.Reader, directory string) (*os.File, error) {
	file, err := os.CreateTemp(directory, "input")
	if err != nil {
		return nil, err
	}
	_, err = io.Copy(file, source)
	if err = errors.Join(err, os.Remove(file.Name())); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// startPipe returns a pipe from which data can be read.
func startPipe(data []byte) (*os.File, error) {
	reader, writer, err := os.Pipe()
	if err == nil {
		go func() {
			_, _ = writer.Write(data) // The program need not read everything.
			_ = writer.Close()
		}()
	}
	return reader, err
}
