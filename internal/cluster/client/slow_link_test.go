package client

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"lakemoor.example/crashcut/internal/base/codec"
	"lakemoor.example/crashcut/internal/cluster/api"
)

// slowTransport delivers one byte of body per interval. Probes wait behind it.
type slowTransport struct {
	body     []byte
	interval time.Duration
}

type slowReader struct {
	ctx      context.Context
	reader   io.Reader
	interval time.Duration
}

func (s slowTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path == api.GetLeader.GetPath() {
		<-request.Context().Done()
		return nil, request.Context().Err()
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(slowReader{request.Context(), bytes.NewReader(s.body), s.interval})}, nil
}

func (s slowReader) Read(buffer []byte) (int, error) {
	select {
	case <-s.ctx.Done():
		return 0, s.ctx.Err()
	case <-time.After(s.interval):
		return s.reader.Read(buffer[:1])
	}
}

func TestCallLastsWhileItsResponseArrives(t *testing.T) {
	for interval, isSuccessExpected := range map[time.Duration]bool{5 * time.Second: true, time.Hour: false} {
		synctest.Test(t, func(t *testing.T) {
			c := New([]string{"coordinator"}, nil)
			c.httpClient.Transport = slowTransport{codec.MustMarshal(make([]api.Batch, 2)), interval}
			if _, err := c.ListBatches(t.Context()); (err == nil) != isSuccessExpected {
				t.Errorf("with one byte per %s, the error is %v", interval, err)
			}
			time.Sleep(probeTimeout)
		})
	}
}

// slowUploadTransport reads 1 KiB of a request per second. Probes wait behind it.
type slowUploadTransport struct{ slowTransport }

func (s slowUploadTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	for request.Context().Err() == nil {
		if _, err := io.CopyN(io.Discard, request.Body, 1<<10); err != nil {
			return s.slowTransport.RoundTrip(request)
		}
		time.Sleep(time.Second)
	}
	return nil, request.Context().Err()
}

func TestCallLastsWhileItsRequestIsSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := New([]string{"coordinator"}, nil)
		c.httpClient.Transport = slowUploadTransport{slowTransport{body: codec.MustMarshal(api.SubmitResponse{})}}
		if _, err := c.SubmitRequest(t.Context(), api.SubmitRequest{Batch: "night", Entries: make([]api.Entry, 60_000)}); err != nil {
			t.Error(err)
		}
		time.Sleep(probeTimeout)
	})
}
