package blobstore

import (
	"bufio"
	"context"
	"errors"
	"io"
	"os"
	"sync"
	"sync/atomic"
)

// relay is the file of an encoded blob, which other workers read while it is being downloaded. The depth
// of a blob's tree then costs a round trip per level instead of a whole transfer. Its bytes are not
// verified yet; each reader verifies its own copy.
type relay struct {
	id   sourceID
	path string
	// holdsContent means that the file is a link to the decoded blob, which is sent as raw blocks. Incompressible
	// data then occupies the worker's disk and page cache once.
	holdsContent atomic.Bool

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

// relayWriter is one attempt of the download. The readers continue with the next attempt when a source fails.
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

// recordStream calls decode for content and encoded, and meanwhile fills the file.
func (r *relay) recordStream(content *os.File, encoded io.Reader, decode func(io.Writer, io.Reader) error) error {
	source := bufio.NewReader(encoded)
	header, _ := source.Peek(len(rawFrameHeader)) // decode reports a failure.
	if err := os.RemoveAll(r.path); err != nil {
		return err
	}
	if r.holdsContent.Store(string(header) == rawFrameHeader); r.holdsContent.Load() {
		if err := os.Link(content.Name(), r.path); err != nil {
			return err
		}
		return decode(&relayWriter{relay: r, file: content}, source)
	}
	file, err := os.OpenFile(r.path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(decode(content, io.TeeReader(source, &relayWriter{relay: r, file: file})), file.Close())
}

// getOwnBytes returns the space that the file takes in addition to the decoded blob.
func (r *relay) getOwnBytes() int64 {
	if r.holdsContent.Load() {
		return 0
	}
	byteCount, _ := r.getProgress()
	return byteCount
}

// sendStream copies the file to destination as it grows, until finished is closed or either side fails.
// It returns the number of the file's bytes sent. The receiver detects a failure as a corrupt blob.
func (r *relay) sendStream(ctx context.Context, destination io.Writer, flush func() error, finished <-chan struct{}) (sentCount int64) {
	frame, buffer := &rawFrameWriter{destination: destination}, make([]byte, rawBlockBytes)
	defer frame.endFrame()
	for isFinished := false; ctx.Err() == nil; {
		byteCount, grown := r.getProgress()
		if r.holdsContent.Load() {
			destination = frame
		}
		// Each attempt has a file of its own, and between two attempts there is none.
		if file, err := os.Open(r.path); err == nil {
			count, err := io.CopyBuffer(struct{ io.Writer }{destination}, io.NewSectionReader(file, sentCount, byteCount-sentCount), buffer)
			if sentCount += count; errors.Join(err, file.Close()) != nil {
				break
			}
		}
		if isFinished || flush() != nil {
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
