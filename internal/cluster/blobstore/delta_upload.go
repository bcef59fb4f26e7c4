package blobstore

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"sync"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/blobstore/delta"
)

// A developer's client sends only the differences of a large blob from a similar one, its base, in three steps:
//
//  1. The first storage node in the rendezvous order of each feature of the blob names the last blob with that feature.
//  2. An owner of that base lists its chunks.
//  3. That owner receives the delta, and stores and replicates an ordinary copy.
//
// After any failure the client uploads the whole blob. Nothing that is stored depends on the base.
const (
	minimumDeltaBytes = 512 << 10
	// A delta that includes more than maximumLiteralPercent of a blob does not repay the storage node's work.
	maximumLiteralPercent = 75
)

var errNoBase = errors.New("no stored blob is similar")

// uploadWithDelta calls uploadWhole unless a delta has made the blob durable.
func (c *Client) uploadWithDelta(ctx context.Context, hash digest.Hash, content *io.SectionReader, uploadWhole func() error) error {
	chunks, err := delta.ListChunks(io.NewSectionReader(content, 0, content.Size()))
	if err != nil {
		return err
	}
	var features []digest.Hash
	for _, feature := range delta.SelectFeatures(chunks) {
		features = append(features, digest.HashBytes(binary.LittleEndian.AppendUint64(nil, feature)))
	}
	if c.sendDelta(ctx, hash, c.exchangeFeatures(ctx, features, digest.Hash{}), chunks, content) != nil {
		if err := uploadWhole(); err != nil {
			return err
		}
	}
	c.exchangeFeatures(ctx, features, hash)
	return nil
}

// exchangeFeatures returns a blob that has one of features, or zero. Unless newBlob is zero, it replaces those blobs.
func (c *Client) exchangeFeatures(ctx context.Context, features []digest.Hash, newBlob digest.Hash) digest.Hash {
	blobs := make([]digest.Hash, len(features))
	var requests sync.WaitGroup
	for index, feature := range features {
		requests.Go(func() {
			if nodes, err := c.rankNodes(ctx, feature); err == nil {
				// A failure leaves the result zero, which only makes an upload larger.
				_ = c.sendExchange(ctx, exchange{
					method: http.MethodPost, address: nodes[0], path: getBlobPath(newBlob) + featureInfix + feature.String(), timeout: responseTimeout,
					receive: func(_ http.Header, body io.Reader) error { return json.NewDecoder(body).Decode(&blobs[index]) },
				})
			}
		})
	}
	requests.Wait()
	return cmp.Or(blobs...)
}

func (c *Client) sendDelta(ctx context.Context, hash, base digest.Hash, chunks []delta.Chunk, content *io.SectionReader) error {
	nodes, err := c.rankNodes(ctx, base)
	if err != nil || base.IsZero() {
		return cmp.Or(err, errNoBase)
	}
	var baseChunks []delta.Chunk
	timeout := responseTimeout + getTransferTime(content.Size())
	err = c.sendExchange(ctx, exchange{method: http.MethodGet, address: nodes[0], path: getBlobPath(base) + chunksSuffix, timeout: timeout,
		receive: func(_ http.Header, body io.Reader) error {
			data, err := io.ReadAll(body)
			baseChunks = make([]delta.Chunk, len(data)/binary.Size(delta.Chunk{}))
			_, decodeError := binary.Decode(data, binary.LittleEndian, baseChunks)
			return cmp.Or(err, decodeError)
		}})
	if err != nil {
		return err
	}
	differences, literalByteCount := delta.EncodeDelta(baseChunks, chunks, content)
	if 100*literalByteCount > maximumLiteralPercent*content.Size() {
		return errNoBase
	}
	encoded, release, err := encodeForUpload(differences, literalByteCount)
	if err != nil {
		return err
	}
	defer release()
	return c.sendExchange(ctx, exchange{
		method: http.MethodPut, address: nodes[0], path: getBlobPath(hash) + deltaInfix + base.String(), body: encoded, timeout: timeout,
	})
}
