// Package blobstore keeps traces, builds and the outputs of work units, addressed by their hash.
//
// A Service on each storage node keeps durable copies, a Client uploads and downloads them, and a
// Cache on each worker keeps recent blobs and passes them to other workers. A blob is encoded once, as a
// zstd stream or a patch; that is what is stored and sent, and every receiver verifies it.
package blobstore

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/klauspost/compress/zstd"
	"github.com/zeebo/blake3"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/blobstore/delta"
)

// MaximumBlobBytes limits the size of a blob, both before and after compression.
const MaximumBlobBytes = 8 << 30

const maximumWindowBytes = 8 << 20

// The errors that callers distinguish.
var (
	// ErrNotFound means that every storage node answered and none has the blob.
	ErrNotFound = errors.New("blob not found")
	// ErrDiskFull means that too few storage nodes have space for the blob.
	ErrDiskFull = errors.New("blob storage is full")
	// ErrUnavailable means that too few storage nodes answered. A retry may succeed.
	ErrUnavailable = errors.New("blob storage is unavailable")
	// ErrForbidden means that the credential was rejected.
	ErrForbidden = errors.New("access to blob storage is denied")
	// ErrCorrupt means that content is not a valid encoding of a blob with the expected hash.
	ErrCorrupt = errors.New("blob is corrupt")
)

var (
	encoders = sync.Pool{New: func() any {
		return mustCreate(zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(maximumWindowBytes/8),
			zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithZeroFrames(true), zstd.WithEncoderCRC(false)))
	}}
	decoders = sync.Pool{New: func() any {
		return mustCreate(zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(maximumWindowBytes)))
	}}
)

// mustCreate panics on an error, which only an invalid constant option can cause.
func mustCreate[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// encodeBlob compresses content to encoded.
func encodeBlob(encoded io.Writer, content io.Reader) error {
	encoder := encoders.Get().(*zstd.Encoder)
	defer encoders.Put(encoder)
	encoder.Reset(encoded)
	_, err := io.Copy(encoder, content)
	return errors.Join(err, encoder.Close())
}

// getSmallBlobEncoder returns the one encoder of encodeSmallBlob. Setting up another would cost more than waiting for it.
var getSmallBlobEncoder = sync.OnceValue(func() *zstd.Encoder { return encoders.New().(*zstd.Encoder) })

// encodeSmallBlob is encodeBlob for at most maximumInlineBytes.
func encodeSmallBlob(content *io.SectionReader) ([]byte, error) {
	isRaw := isIncompressible(content)
	if isRaw {
		content = newRawFrame(content)
	}
	data := make([]byte, content.Size())
	if _, err := io.ReadFull(io.NewSectionReader(content, 0, content.Size()), data); err != nil || isRaw {
		return data, err
	}
	return getSmallBlobEncoder().EncodeAll(data, nil), nil
}

// decodeBlob writes the content of encoded and verifies it. It returns the errors of encoded and content, and the
// transient ones of getBase, as they are, and ErrCorrupt for any other failure.
func decodeBlob(content io.Writer, encoded io.Reader, expected digest.Hash, getBase baseGetter) error {
	hasher := blake3.New()
	source := &boundedReader{reader: encoded}
	destination := &boundedWriter{writer: io.MultiWriter(hasher, content)}
	header, err := io.ReadAll(io.LimitReader(source, int64(patchHeaderBytes)))
	if err != nil {
		return err
	}
	if baseHash := parsePatchHeader(header); baseHash.IsZero() || baseHash == expected {
		err = decompressStream(destination, io.MultiReader(bytes.NewReader(header), source))
	} else {
		var patch []byte
		var base *delta.Base
		if patch, err = io.ReadAll(io.LimitReader(source, delta.MaximumPatchedBytes)); err != nil {
			return err
		}
		if base, err = getBase(baseHash); errors.Is(err, ErrNotFound) && !errors.Is(err, errPatchedBase) {
			return fmt.Errorf("%w: %s: no node has its base %s", ErrCorrupt, expected, baseHash)
		} else if err != nil {
			return err
		}
		err = base.ApplyPatch(destination, patch)
	}
	switch {
	case source.err != nil:
		return source.err
	case destination.err != nil:
		return destination.err
	case err != nil:
		return fmt.Errorf("%w: %s: %w", ErrCorrupt, expected, err)
	}
	if actual := digest.Hash(hasher.Sum(nil)); actual != expected {
		return fmt.Errorf("%w: content has hash %s, expected %s", ErrCorrupt, actual, expected)
	}
	return nil
}

func decompressStream(content io.Writer, compressed io.Reader) error {
	decoder := decoders.Get().(*zstd.Decoder)
	defer decoders.Put(decoder)
	err := decoder.Reset(compressed)
	if err == nil {
		_, err = decoder.WriteTo(content)
	}
	return err
}

var errTooLarge = fmt.Errorf("%w: it exceeds the limit of %d bytes", ErrCorrupt, int64(MaximumBlobBytes))

// boundedReader enforces MaximumBlobBytes and keeps its first error other than io.EOF.
type boundedReader struct {
	reader    io.Reader
	byteCount int64
	err       error
}

func (r *boundedReader) Read(buffer []byte) (int, error) {
	count, err := r.reader.Read(buffer)
	if r.byteCount += int64(count); r.byteCount > MaximumBlobBytes {
		err = errTooLarge
	}
	if err != nil && !errors.Is(err, io.EOF) {
		r.err = err
	}
	return count, err
}

// boundedWriter enforces MaximumBlobBytes and keeps its last error.
type boundedWriter struct {
	writer    io.Writer
	byteCount int64
	err       error
}

func (w *boundedWriter) Write(data []byte) (count int, err error) {
	if w.byteCount += int64(len(data)); w.byteCount > MaximumBlobBytes {
		w.err = errTooLarge
	} else {
		count, w.err = w.writer.Write(data)
	}
	return count, w.err
}
