package blobstore

import (
	"context"
	"errors"
	"io"
	"os"
	"sync"
)

const relayBufferBytes = 256 << 10

// relay is the file of an encoded blob, which other workers read while it is being downloaded. The depth
// of a blob's tree then costs a round trip per level instead of a whole transfer. Its bytes are not
// verified yet; each reader verifies its own copy.
type relay struct {
	id   sourceID
	path string

	mutex sync.Mutex
	// byteCount is the length of the prefix that an attempt of the download has written.
	byteCount int64
	// grown is closed and replaced when byteCount increases.
	grown chan struct{}
}

func newRelay(id sourceID, path string) *relay {
	return &relay{id: id, path: path, grown: make(chan struct{})}
}

func (r *relay) getProgress() (byteCount int64, grown <-chan struct{}) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.byteCount, r.grown
}

// relayWriter is one attempt of the download. It overwrites the bytes of an earlier one, so that the
// readers continue when a source fails.
type relayWriter struct {
	relay  *relay
	file   *os.File
	offset int64
}

func (w *relayWriter) Write(data []byte) (int, error) {
	count, err := w.file.Write(data)
	w.offset += int64(count)
	w.relay.mutex.Lock()
	defer w.relay.mutex.Unlock()
	if w.offset > w.relay.byteCount {
		close(w.relay.grown)
		w.relay.byteCount, w.relay.grown = w.offset, make(chan struct{})
	}
	return count, err
}

// recordStream writes to the file what consume reads of encoded.
func (r *relay) recordStream(encoded io.Reader, consume func(io.Reader) error) error {
	file, err := os.OpenFile(r.path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	writer := &relayWriter{relay: r, file: file}
	if err = consume(io.TeeReader(encoded, writer)); err == nil {
		err = file.Truncate(writer.offset)
	}
	return errors.Join(err, file.Close())
}

// sendStream copies the file to destination as it grows, until finished is closed or either side fails.
// It returns the number of bytes sent. The receiver detects a failure as a truncated stream.
func (r *relay) sendStream(ctx context.Context, destination io.Writer, flush func() error, finished <-chan struct{}) (sentCount int64) {
	var file *os.File
	buffer := make([]byte, relayBufferBytes)
	for isFinished := false; ctx.Err() == nil; {
		byteCount, grown := r.getProgress()
		var err error
		if file == nil && byteCount > 0 {
			if file, err = os.Open(r.path); err != nil {
				break
			}
			defer file.Close()
		}
		if byteCount > sentCount {
			var count int64
			count, err = io.CopyBuffer(struct{ io.Writer }{destination}, io.NewSectionReader(file, sentCount, byteCount-sentCount), buffer)
			sentCount += count
		}
		if err != nil || isFinished || flush() != nil {
			break
		}
		select {
		case <-ctx.Done():
		case <-grown:
		case <-finished:
			isFinished = true
		}
	}
	return sentCount
}
