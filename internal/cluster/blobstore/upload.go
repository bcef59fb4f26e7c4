package blobstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"

	"lakemoor.example/crashcut/internal/base/digest"
)

// maximumBufferedBytes is the largest blob that is compressed in memory instead of to a temporary file.
const maximumBufferedBytes = 32 << 20

// UploadBytes returns once data is synced on enough storage nodes to survive the loss of any one.
func (c *Client) UploadBytes(ctx context.Context, data []byte) (digest.Hash, error) {
	hash := digest.HashBytes(data)
	return hash, c.uploadBlob(ctx, hash, newSectionReader(data))
}

// UploadFile is UploadBytes for the content of the file at path.
func (c *Client) UploadFile(ctx context.Context, path string) (digest.Hash, error) {
	hash, err := digest.HashFile(path)
	if err != nil {
		return digest.Hash{}, err
	}
	return hash, c.UploadHashedFile(ctx, path, hash)
}

// UploadHashedFile is UploadFile for a file whose hash is known.
func (c *Client) UploadHashedFile(ctx context.Context, path string, hash digest.Hash) error {
	file, size, err := openWithSize(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := c.uploadBlob(ctx, hash, io.NewSectionReader(file, 0, size)); err != nil {
		return fmt.Errorf("upload %s: %w", path, err)
	}
	return nil
}

// uploadBlob merges concurrent uploads of one blob.
func (c *Client) uploadBlob(ctx context.Context, hash digest.Hash, content *io.SectionReader) error {
	if content.Size() > MaximumBlobBytes {
		return fmt.Errorf("size %d exceeds the limit of %d bytes", content.Size(), int64(MaximumBlobBytes))
	}
	for {
		wasCancelled, err, _ := c.uploads.Do(string(hash[:]), func() (any, error) {
			err := c.uploadIfMissing(ctx, hash, content)
			return err != nil && ctx.Err() != nil, err
		})
		// The cancellation of another caller's context is no result for this caller.
		if wasCancelled == false || ctx.Err() != nil {
			return err
		}
	}
}

func (c *Client) uploadIfMissing(ctx context.Context, hash digest.Hash, content *io.SectionReader) error {
	var inline []byte
	if content.Size() <= maximumInlineBytes {
		var err error
		if inline, err = encodeSmallBlob(content); err != nil {
			return err
		}
	}
	isDurable, responsive, err := c.probeCopies(ctx, probe{Hash: hash, Encoded: inline})
	if isDurable || err != nil {
		return err
	}
	if err := c.uploadSlots.Acquire(ctx, 1); err != nil {
		return errors.Join(ErrUnavailable, err)
	}
	defer c.uploadSlots.Release(1)
	uploadWhole := func() error { return c.uploadWhole(ctx, hash, "", content, responsive) }
	if c.UsesDeltas && content.Size() >= minimumDeltaBytes {
		if isPatchable(content) {
			return c.uploadProgram(ctx, hash, content, responsive)
		}
		return c.uploadWithDelta(ctx, hash, content, uploadWhole)
	}
	return uploadWhole()
}

func (c *Client) uploadWhole(ctx context.Context, hash digest.Hash, suffix string, content *io.SectionReader, responsive []string) error {
	if isIncompressible(content) {
		return c.sendEncodedBlob(ctx, hash, suffix, newRawFrame(content), responsive)
	}
	encoded, release, err := encodeForUpload(io.NewSectionReader(content, 0, content.Size()), content.Size())
	if err != nil {
		return err
	}
	defer release()
	return c.sendEncodedBlob(ctx, hash, suffix, encoded, responsive)
}

// sendEncodedBlob tries one node after another until one has made the blob durable.
func (c *Client) sendEncodedBlob(
	ctx context.Context, hash digest.Hash, suffix string, encoded *io.SectionReader, responsive []string,
) error {
	nodes, err := c.rankNodes(ctx, hash)
	if err != nil {
		return err
	}
	// The nodes that have just answered come first, in rendezvous order to spread the load.
	isUnresponsive := func(node string) bool { return !slices.Contains(responsive, node) }
	isResponsive := func(node string) bool { return !isUnresponsive(node) }
	var failures []error
	for _, node := range slices.Concat(slices.DeleteFunc(slices.Clone(nodes), isUnresponsive), slices.DeleteFunc(nodes, isResponsive)) {
		timeout := getWriteTimeout(encoded.Size())
		if len(failures) == len(nodes)-1 { // No other node remains to be tried.
			timeout += slowTimeout
		}
		err := c.sendExchange(ctx, exchange{method: http.MethodPut, address: node, path: getBlobPath(hash) + suffix, body: encoded,
			timeout: timeout})
		if err == nil || errors.Is(err, ErrCorrupt) || errors.Is(err, ErrForbidden) || ctx.Err() != nil {
			return err
		}
		failures = append(failures, err)
	}
	return summarizeErrors(hash, failures)
}

// encodeForUpload compresses source, which has about size bytes. The result is valid until release is called.
func encodeForUpload(source io.Reader, size int64) (encoded *io.SectionReader, release func(), err error) {
	if size <= maximumBufferedBytes {
		buffer := bytes.NewBuffer(make([]byte, 0, size+size/64))
		err := encodeBlob(buffer, source)
		return newSectionReader(buffer.Bytes()), func() {}, err
	}
	file, err := os.CreateTemp("", "crashcut-upload-")
	if err != nil {
		return nil, nil, err
	}
	written := &boundedWriter{writer: file}
	if err := errors.Join(os.Remove(file.Name()), encodeBlob(written, source)); err != nil {
		return nil, nil, errors.Join(err, file.Close())
	}
	return io.NewSectionReader(file, 0, written.byteCount), func() { _ = file.Close() }, nil
}
