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
	"github.com/zeebo/xxh3"

	"lakemoor.example/crashcut/internal/base/digest"
)

// downloadBlob fetches a blob from the workers that the tracker names, or else from a storage node.
func (c *Cache) downloadBlob(ctx context.Context, hash digest.Hash, entry *cacheEntry) error {
	var sources []string
	receiveFromStorage := func(header http.Header, body io.Reader) error {
		if sources = strings.Fields(header.Get(sourcesHeader)); len(sources) > 0 {
			return nil
		}
		if size, err := strconv.Atoi(header.Get("Content-Length")); err == nil && size < minimumSharedBytes {
			return c.writeFiles(hash, entry, false, body, c.metrics.storageBytes)
		}
		return c.writeFiles(hash, entry, true, body, c.metrics.storageBytes)
	}
	if err := c.client.downloadOrRedirect(ctx, hash, entry.encoded.id.String(), receiveFromStorage); err != nil || len(sources) == 0 {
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
				return c.writeFiles(hash, entry, true, body, c.metrics.peerBytes)
			}}
		if request.runExchange(ctx, c.peerClient) == nil {
			return nil
		}
		c.metrics.peerFailures.Inc()
	}
	return c.client.downloadOrRedirect(ctx, hash, "", receiveFromStorage)
}

// writeFiles stores the blob in body for units and, if isRelayed, for other workers.
func (c *Cache) writeFiles(hash digest.Hash, entry *cacheEntry, isRelayed bool, body io.Reader, receivedBytes prometheus.Counter) error {
	received, hasher := &boundedReader{reader: body}, xxh3.New()
	decode := func(content io.Writer, source io.Reader) error {
		return decodeBlob(io.MultiWriter(hasher, content), source, hash, c.client.getBase)
	}
	err := c.writeContent(hash, func(content *os.File) error {
		if !isRelayed {
			return decode(content, received)
		}
		return entry.encoded.recordStream(content, received, decode)
	})
	entry.checksum = hasher.Sum128()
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
