package blobstore

import (
	"bytes"

	"lakemoor.example/crashcut/internal/base/digest"
)

// A small output of a unit travels with its result and with the grants that need it, and is stored in the ledger. That
// saves three uploads, three syncs and a download; see journal/blob-distribution.md.
const maximumLedgerBlobBytes = 16 << 10

// EncodeInlineBlob returns the form of data in api.InlineBlobs, or nil if data is too large for that.
func EncodeInlineBlob(data []byte) []byte {
	if len(data) > maximumInlineBytes {
		return nil
	}
	if encoded, err := encodeSmallBlob(newSectionReader(data)); err == nil && len(encoded) <= maximumLedgerBlobBytes {
		return encoded
	}
	return nil
}

// DecodeInlineBlob is the inverse of EncodeInlineBlob, and verifies the content.
func DecodeInlineBlob(hash digest.Hash, encoded []byte) ([]byte, error) {
	var content bytes.Buffer
	err := decodeBlob(&content, bytes.NewReader(encoded), hash, rejectPatch)
	return content.Bytes(), err
}
