package blobstore

import (
	"bytes"

	"lakemoor.example/crashcut/internal/base/digest"
)

// A small output of a unit travels with its result and with the grants that need it, and is stored in the ledger. That
// saves three uploads, three syncs and a download; see journal/blob-distribution.md.
const (
	maximumLedgerBlobBytes = 16 << 10
	// maximumCompressionRatio avoids an attempt that would probably fail.
	maximumCompressionRatio = 16
)

// EncodeInlineBlob returns the form of data in api.InlineBlobs, or nil if data is too large for that.
func EncodeInlineBlob(data []byte) []byte {
	var encoded bytes.Buffer
	if len(data) > maximumCompressionRatio*maximumLedgerBlobBytes || encodeBlob(&encoded, bytes.NewReader(data)) != nil ||
		encoded.Len() > maximumLedgerBlobBytes {
		return nil
	}
	return encoded.Bytes()
}

// DecodeInlineBlob is the inverse of EncodeInlineBlob, and verifies the content.
func DecodeInlineBlob(hash digest.Hash, encoded []byte) ([]byte, error) {
	var content bytes.Buffer
	err := decodeBlob(&content, bytes.NewReader(encoded), hash, rejectPatch)
	return content.Bytes(), err
}
