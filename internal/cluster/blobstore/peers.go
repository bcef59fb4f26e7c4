package blobstore

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"strconv"
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"lakemoor.example/crashcut/internal/base/digest"
)

// downloadBlob fetches a blob from the workers that the tracker names, or else from a storage node.
func (c *Cache) downloadBlob(ctx context.Context, hash digest.Hash, encoded *relay) error {
	var sources []string
	receiveFromStorage := func(header http.Header, body io.Reader) error {
		if sources = strings.Fields(header.Get(sourcesHeader)); len(sources) > 0 {
			return nil
		}
		if size, err := strconv.Atoi(header.Get("Content-Length")); err == nil && size < minimumSharedBytes {
			return c.writeFiles(hash, nil, body, c.metrics.storageBytes)
		}
		return c.writeFiles(hash, encoded, body, c.metrics.storageBytes)
	}
	if err := c.client.downloadOrRedirect(ctx, hash, encoded.id.String(), receiveFromStorage); err != nil || len(sources) == 0 {
		return err
	}
	for _, source := range sources {
		id, err := parseSourceID(source)
		if err != nil {
			continue
		}
		request := exchange{method: http.MethodGet, address: id.address, source: source, path: getBlobPath(hash), timeout: responseTimeout,
			requiresMinimumRate: true,
			receive: func(_ http.Header, body io.Reader) error {
				return c.writeFiles(hash, encoded, body, c.metrics.peerBytes)
			}}
		if request.runExchange(ctx, c.peerClient) == nil {
			return nil
		}
		c.metrics.peerFailures.Inc()
	}
	return c.client.downloadOrRedirect(ctx, hash, "", receiveFromStorage)
}

// writeFiles stores the blob in body for units and, unless encoded is nil, for other workers.
func (c *Cache) writeFiles(hash digest.Hash, encoded *relay, body io.Reader, receivedBytes prometheus.Counter) (err error) {
	received := &boundedReader{reader: body}
	decode := func(content io.Writer, source io.Reader) error {
		return decodeBlob(content, source, hash, c.client.getBase)
	}
	err = c.writeContent(hash, func(content *os.File) error {
		if encoded == nil {
			return decode(content, received)
		}
		return encoded.recordStream(content, received, decode)
	})
	receivedBytes.Add(float64(received.byteCount))
	return err
}

// NewHandler returns the handler for PathPrefix that serves other workers.
func (c *Cache) NewHandler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET "+PathPrefix+"{hash}", handleBlob(c.handleDownload))
	return mux
}

// handleDownload also serves a download in progress. The response header is flushed even if no byte has
// arrived, so that the requester can tell that wait from a dead worker. Only the download that the tracker has
// named is awaited: a later one, after a restart or an eviction, may itself wait for the requester.
func (c *Cache) handleDownload(writer http.ResponseWriter, request *http.Request, hash digest.Hash) error {
	c.mutex.Lock()
	entry := c.entries[hash]
	isServed := entry != nil && (entry.info != nil || entry.encoded.id.String() == request.Header.Get(peerHeader))
	c.mutex.Unlock()
	if !isServed {
		return fmt.Errorf("%w: %s", ErrNotFound, hash)
	}
	writer.Header().Set("Content-Type", encodedContentType)
	c.metrics.sentBytes.Add(
		float64(entry.encoded.sendStream(request.Context(), writer, http.NewResponseController(writer).Flush, entry.loaded)))
	return nil
}
