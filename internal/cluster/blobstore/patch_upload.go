package blobstore

import (
	"bytes"
	"context"
	"debug/elf"
	"errors"
	"io"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/blobstore/delta"
)

// isPatchable reports whether content is an executable whose size suits a patch.
func isPatchable(content *io.SectionReader) bool {
	magic := make([]byte, len(elf.ELFMAG))
	_, err := content.ReadAt(magic, 0)
	return err == nil && string(magic) == elf.ELFMAG && content.Size() <= delta.MaximumPatchedBytes/8*7
}

// uploadProgram sends an executable as a patch against a program that both sides have installed, or else whole.
func (c *Client) uploadProgram(ctx context.Context, hash digest.Hash, reader *io.SectionReader, responsive []string) error {
	content, err := readProgram(reader)
	if err != nil {
		return err
	}
	if err := c.sendPatch(ctx, hash, content, responsive); !errors.Is(err, errNoBase) && !errors.Is(err, ErrCorrupt) {
		return err
	}
	var encoded bytes.Buffer
	if err := encodeBlob(&encoded, bytes.NewReader(content)); err != nil {
		return err
	}
	return c.sendEncodedBlob(ctx, hash, programSuffix, newSectionReader(encoded.Bytes()), responsive)
}

func (c *Client) sendPatch(ctx context.Context, hash digest.Hash, content []byte, responsive []string) error {
	for index, baseHash := range c.listClusterBases() {
		if baseHash == hash {
			break
		}
		base, err := c.bases.readInstalledBase(baseHash)
		if err != nil {
			continue
		}
		patch := encodePatch(baseHash, delta.NewBase(base), content)
		if index > 0 {
			return c.sendEncodedBlob(ctx, hash, programSuffix, newSectionReader(patch), responsive)
		}
		if len(patch) <= maximumInlineBytes {
			if isDurable, _, err := c.probeCopies(ctx, probe{Hash: hash, Encoded: patch}); isDurable || err != nil {
				return err
			}
		}
		return c.sendEncodedBlob(ctx, hash, "", newSectionReader(patch), responsive)
	}
	return errNoBase
}

func newSectionReader(data []byte) *io.SectionReader {
	return io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data)))
}
