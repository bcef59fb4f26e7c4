package blobstore

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"sync"

	"github.com/klauspost/compress/zstd"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/blobstore/delta"
)

// maximumFeatureCount bounds a node's index to about 30 MiB.
const maximumFeatureCount = 1 << 18

// featureIndex maps a feature to the last blob that was uploaded with it. It is only a hint, and is lost in a restart.
type featureIndex struct {
	mutex sync.Mutex
	blobs map[digest.Hash]digest.Hash
}

// swapBlob returns the blob of feature, or zero, and replaces it with newBlob unless that is zero.
func (i *featureIndex) swapBlob(feature, newBlob digest.Hash) digest.Hash {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	previous := i.blobs[feature]
	if i.blobs == nil || len(i.blobs) >= maximumFeatureCount {
		i.blobs = map[digest.Hash]digest.Hash{}
	}
	if !newBlob.IsZero() {
		i.blobs[feature] = newBlob
	}
	return previous
}

func (s *Service) handleFeature(writer http.ResponseWriter, request *http.Request, newBlob digest.Hash) error {
	feature, err := digest.ParseHash(request.PathValue("feature"))
	if err != nil {
		return errors.Join(ErrCorrupt, err)
	}
	return json.NewEncoder(writer).Encode(s.features.swapBlob(feature, newBlob))
}

// consumeStream connects produce to consume, and returns the error of consume when both have returned.
func consumeStream(produce func(io.Writer) error, consume func(io.Reader) error) error {
	reader, writer := io.Pipe()
	var producer sync.WaitGroup
	producer.Go(func() { _ = writer.CloseWithError(produce(writer)) }) // CloseWithError always returns nil.
	defer producer.Wait()
	defer reader.Close()
	return consume(reader)
}

func (s *Service) decodeCopy(content io.Writer, hash digest.Hash) error {
	file, _, err := s.store.openCopy(hash)
	if err != nil {
		return err
	}
	defer file.Close()
	return decodeBlob(content, file, hash, s.storeBase)
}

func (s *Service) handleChunks(writer http.ResponseWriter, _ *http.Request, hash digest.Hash) error {
	return consumeStream(func(content io.Writer) error { return s.decodeCopy(content, hash) }, func(content io.Reader) error {
		chunks, err := delta.ListChunks(content)
		if err != nil {
			return err
		}
		return binary.Write(writer, binary.LittleEndian, chunks)
	})
}

func (s *Service) handleDelta(_ http.ResponseWriter, request *http.Request, hash digest.Hash) error {
	baseHash, err := digest.ParseHash(request.PathValue("base"))
	if err != nil {
		return errors.Join(ErrCorrupt, err)
	}
	// The decoded base and the new copy are each at least about as large as the base's copy.
	if err := s.store.checkFreeSpace(s.config.MinimumFreeBytes + 2*s.store.getCopySize(baseHash)); err != nil {
		return err
	}
	base, err := os.CreateTemp(filepath.Join(s.store.directory, temporaryDirectoryName), "")
	if err != nil {
		return err
	}
	defer base.Close()
	if err := cmp.Or(os.Remove(base.Name()), s.decodeCopy(base, baseHash)); err != nil {
		return err
	}
	received := &boundedReader{reader: request.Body}
	err = consumeStream(func(encoded io.Writer) error { return encodeFromDelta(encoded, base, received) },
		func(encoded io.Reader) error {
			return s.store.putCopy(hash, &spaceCheckingReader{reader: encoded, service: s})
		})
	if s.metrics.receivedBytes.Add(float64(received.byteCount)); err != nil {
		return err
	}
	return s.replicateBlob(request.Context(), hash)
}

// spaceCheckingReader ends a copy of unknown size before it takes the reserved space. A delta can repeat its base.
type spaceCheckingReader struct {
	reader         io.Reader
	service        *Service
	uncheckedBytes int
}

func (r *spaceCheckingReader) Read(buffer []byte) (int, error) {
	const checkIntervalBytes = 4 << 20
	count, err := r.reader.Read(buffer)
	if r.uncheckedBytes += count; r.uncheckedBytes >= checkIntervalBytes && err == nil {
		r.uncheckedBytes, err = 0, r.service.CheckFreeSpace()
	}
	return count, err
}

// encodeFromDelta is encodeBlob for the content that compressedDelta describes.
func encodeFromDelta(encoded io.Writer, base io.ReaderAt, compressedDelta io.Reader) error {
	decoder := decoders.Get().(*zstd.Decoder)
	defer decoders.Put(decoder)
	if err := decoder.Reset(compressedDelta); err != nil {
		return err
	}
	content, err := delta.ApplyDelta(base, decoder)
	if err != nil {
		return err
	}
	return encodeBlob(encoded, content)
}
