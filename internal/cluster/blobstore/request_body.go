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
