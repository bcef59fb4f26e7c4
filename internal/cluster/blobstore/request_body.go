package blobstore

import (
	"io"
	"net/http"
	"time"
)

// deadlineBody is a request body whose reads fail after timeout without a byte. A large body arrives over HTTP/1.1,
// where no ping detects a paused or partitioned sender, and its blob is not repaired until the request ends.
type deadlineBody struct {
	io.ReadCloser
	controller *http.ResponseController
	timeout    time.Duration
}

func (b deadlineBody) Read(buffer []byte) (int, error) {
	// The deadline is set only on a timeout, because an expired one would cancel the request after its body.
	timer := time.AfterFunc(b.timeout, func() { _ = b.controller.SetReadDeadline(time.Now()) }) // It fails only if the read does.
	defer timer.Stop()
	return b.ReadCloser.Read(buffer)
}

const receiptInterval = time.Second

// receiptBody is a request body that sends the status 100 once per receiptInterval while its bytes arrive. An HTTP/2
// client buffers a whole body, so only these receipts tell it a slow link from a node that does not read.
type receiptBody struct {
	io.ReadCloser
	writer http.ResponseWriter
	sentAt time.Time
}

func (b *receiptBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	if count > 0 && time.Since(b.sentAt) >= receiptInterval {
		b.writer.WriteHeader(http.StatusContinue)
		b.sentAt = time.Now()
	}
	return count, err
}
