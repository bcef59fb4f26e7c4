package blobstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"lakemoor.example/crashcut/internal/base/digest"
)

// PathPrefix is the prefix of every URL path that a Service or a Cache handles.
const PathPrefix = "/v1/blobs/"

const (
	nodesPath     = PathPrefix + "nodes"
	livePath      = PathPrefix + "live"
	statusPath    = PathPrefix + "status"
	retainPath    = PathPrefix + "retain"
	verifySuffix  = "/verify"
	copySuffix    = "/copy"
	programSuffix = "/program"
	chunksSuffix  = "/chunks"
	deltaInfix    = "/delta/"
	featureInfix  = "/feature/"

	encodedContentType = "application/zstd"

	// peerHeader holds a sourceID: that of the requester in a request to a storage node, and that of the
	// requested download in a request to a worker.
	peerHeader = "Crashcut-Peer"
	// sourcesHeader, with the status 300, lists the sourceIDs of workers that serve the blob.
	sourcesHeader = "Crashcut-Sources"
	// basesHeader accompanies the list of nodes, once for each result of Service.listInstalledBases.
	basesHeader = "Crashcut-Base"

	// responseTimeout is the first limit on the wait for an answer that needs no disk work. It is
	// short because another node can answer instead; slowTimeout applies when none did.
	responseTimeout = 1500 * time.Millisecond
	slowTimeout     = 30 * time.Second
	// statusTimeout is the default of ServiceConfig.StatusTimeout.
	statusTimeout = time.Second
	// stallTimeout limits the time without progress in the middle of a transfer.
	stallTimeout = 8 * time.Second
	// A download leaves a source that sends fewer than minimumWindowBytes during a rateWindow of waiting, while others remain.
	rateWindow         = 3 * time.Second
	minimumWindowBytes = 3 << 20
)

var statusErrors = map[int]error{
	http.StatusNotFound:            ErrNotFound,
	http.StatusInsufficientStorage: ErrDiskFull,
	http.StatusServiceUnavailable:  ErrUnavailable,
	http.StatusForbidden:           ErrForbidden,
	http.StatusUnprocessableEntity: ErrCorrupt,
}

var errTimeout = errors.New("timeout without progress")

// exchange is one HTTP request whose timeout restarts whenever bytes are sent or received.
type exchange struct {
	method, address, path string
	source                string
	body                  *io.SectionReader
	// timeout limits the wait for the response header.
	timeout time.Duration
	// requiresMinimumRate makes a response below minimumWindowBytes fail with errTimeout.
	requiresMinimumRate bool
	// revokedKeys has the credentials that the server must not have.
	revokedKeys map[string]bool
	// receiptTime, unless nil, is shared by the exchanges with one server, and is that of its latest receipt; see receiptBody.
	receiptTime *atomic.Pointer[time.Time]
	// receive, if not nil, consumes a response with a status below 400.
	receive func(header http.Header, body io.Reader) error
}

func (e exchange) runExchange(ctx context.Context, client *http.Client) (err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.NewTimer(e.timeout)
	ctx = e.watchTimer(ctx, timer, cancel)
	defer timer.Stop()
	defer func() {
		if cause := context.Cause(ctx); err != nil && (errors.Is(cause, errTimeout) || errors.Is(cause, errRevokedServer)) {
			err = cause
		}
		if err != nil {
			err = fmt.Errorf("%s: %w", e.address, err)
		}
	}()
	request, err := http.NewRequestWithContext(rejectRevokedServer(ctx, e.revokedKeys, cancel), e.method, "https://"+e.address+e.path, nil)
	if err != nil {
		return err
	}
	if e.source != "" {
		request.Header.Set(peerHeader, e.source)
	}
	if e.body != nil {
		request.ContentLength = e.body.Size()
		request.Body = io.NopCloser(&progressReader{io.NewSectionReader(e.body, 0, e.body.Size()), timer, e.timeout})
	}
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body := &progressReader{response.Body, timer, max(e.timeout, stallTimeout)}
	timer.Reset(body.timeout)
	if response.StatusCode >= http.StatusBadRequest {
		message, _ := io.ReadAll(io.LimitReader(body, 1024)) // The status alone identifies the error.
		return &remoteError{status: response.StatusCode, message: strings.TrimSpace(string(message))}
	}
	if e.receive == nil {
		return nil
	}
	if e.requiresMinimumRate {
		return e.receive(response.Header, &minimumRateReader{reader: body})
	}
	return e.receive(response.Header, body)
}

// watchTimer calls cancel when timer expires, unless the server has received part of a request within e.timeout. That
// may be another request, behind which this one waits on their connection.
func (e exchange) watchTimer(ctx context.Context, timer *time.Timer, cancel context.CancelCauseFunc) context.Context {
	receiptTime := cmp.Or(e.receiptTime, new(atomic.Pointer[time.Time]))
	go func() {
		for ctx.Err() == nil {
			select {
			case <-ctx.Done():
			case <-timer.C:
				if latest := receiptTime.Load(); latest != nil && time.Since(*latest) < e.timeout && e.body != nil {
					timer.Reset(e.timeout - time.Since(*latest))
				} else {
					cancel(errTimeout)
				}
			}
		}
	}()
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{Got1xxResponse: func(status int, _ textproto.MIMEHeader) error {
		if status == http.StatusContinue {
			receiptTime.Store(new(time.Now()))
		}
		return nil
	}})
}

// minimumRateReader counts only the time inside Read, so a slow consumer does not count against the source.
type minimumRateReader struct {
	reader    io.Reader
	byteCount int
	waitTime  time.Duration
}

func (r *minimumRateReader) Read(buffer []byte) (int, error) {
	if r.waitTime > rateWindow {
		return 0, fmt.Errorf("%w: %d bytes arrived in %s", errTimeout, r.byteCount, r.waitTime)
	}
	startedAt := time.Now()
	count, err := r.reader.Read(buffer)
	r.byteCount, r.waitTime = r.byteCount+count, r.waitTime+time.Since(startedAt)
	if r.byteCount >= minimumWindowBytes || err != nil {
		r.byteCount, r.waitTime = 0, 0
	}
	return count, err
}

type progressReader struct {
	reader  io.Reader
	timer   *time.Timer
	timeout time.Duration
}

func (r *progressReader) Read(buffer []byte) (int, error) {
	count, err := r.reader.Read(buffer)
	r.timer.Reset(r.timeout)
	return count, err
}

// remoteError is an error response.
type remoteError struct {
	status  int
	message string
}

func (e *remoteError) Error() string { return e.message }
func (e *remoteError) Unwrap() error { return statusErrors[e.status] }

func getBlobPath(hash digest.Hash) string { return PathPrefix + hash.String() }

// handleBlob adapts a function of the path's hash to an HTTP handler.
func handleBlob(handle func(http.ResponseWriter, *http.Request, digest.Hash) error) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		hash, err := digest.ParseHash(request.PathValue("hash"))
		if err != nil {
			http.Error(writer, err.Error(), http.StatusBadRequest)
		} else if err := handle(writer, request, hash); err != nil {
			writeError(writer, err)
		}
	})
}

func writeError(writer http.ResponseWriter, err error) {
	for _, status := range []int{http.StatusNotFound, http.StatusInsufficientStorage, http.StatusServiceUnavailable, http.StatusUnprocessableEntity} {
		if errors.Is(err, statusErrors[status]) {
			http.Error(writer, err.Error(), status)
			return
		}
	}
	http.Error(writer, err.Error(), http.StatusInternalServerError)
}

// sendEncoded writes a response body and returns the number of bytes sent. The receiver detects a
// failure as a truncated body.
func sendEncoded(writer http.ResponseWriter, encoded io.Reader, size int64) int64 {
	writer.Header().Set("Content-Length", strconv.FormatInt(size, 10))
	writer.Header().Set("Content-Type", encodedContentType)
	count, _ := io.CopyBuffer(writer, struct{ io.Reader }{encoded}, make([]byte, min(size+1, 256<<10)))
	return count
}

// summarizeErrors reduces the failures of several nodes to the one error that the caller can act on.
func summarizeErrors(hash digest.Hash, failures []error) error {
	kind, notFoundCount := ErrUnavailable, 0
	messages := make([]string, len(failures))
	for index, err := range failures {
		messages[index] = err.Error()
		switch {
		case errors.Is(err, ErrForbidden):
			kind = ErrForbidden
		case errors.Is(err, ErrDiskFull):
			kind = ErrDiskFull
		case errors.Is(err, ErrNotFound), errors.Is(err, ErrCorrupt):
			notFoundCount++
		}
	}
	if notFoundCount > 0 && notFoundCount == len(failures) {
		kind = ErrNotFound
	}
	return fmt.Errorf("%w: blob %.12s: %s", kind, hash, strings.Join(messages, "; "))
}

// getTransferTime allows for a receiver that syncs and forwards size bytes at 5 MB/s before it answers.
func getTransferTime(size int64) time.Duration { return time.Duration(size/5) * time.Microsecond }

func getWriteTimeout(size int64) time.Duration { return stallTimeout + getTransferTime(size) }
