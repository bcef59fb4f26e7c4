package blobstore

import (
	"bytes"
	"context"
	"debug/elf"
	"errors"
	"io"
	"os"
	"runtime/debug"
	"slices"

	"golang.org/x/sys/unix"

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
func (c *Client) uploadProgram(ctx context.Context, hash digest.Hash, content *io.SectionReader, responsive []string) error {
	// A node whose installed base has been replaced searches the others for it, and reports ErrUnavailable if one is down.
	err := c.sendPatch(ctx, hash, content, responsive)
	if !errors.Is(err, errNoBase) && !errors.Is(err, ErrCorrupt) && !errors.Is(err, ErrUnavailable) {
		return err
	}
	return c.uploadWhole(ctx, hash, programSuffix, content, responsive)
}

func (c *Client) sendPatch(ctx context.Context, hash digest.Hash, content *io.SectionReader, responsive []string) error {
	bases := c.listClusterBases()
	if len(bases) == 0 || slices.Contains(bases, hash) {
		return errNoBase
	}
	for _, path := range c.bases.installedPaths {
		patch := createPatch(path, bases, content)
		switch {
		case patch == nil:
			continue
		case parsePatchHeader(patch) != bases[0]:
			return c.sendEncodedBlob(ctx, hash, programSuffix, newSectionReader(patch), responsive)
		case len(patch) <= maximumInlineBytes:
			if isDurable, _, err := c.probeCopies(ctx, probe{Hash: hash, Encoded: patch}); isDurable || err != nil {
				return err
			}
		}
		return c.sendEncodedBlob(ctx, hash, "", newSectionReader(patch), responsive)
	}
	return errNoBase
}

// createPatch returns the patch of content against the file at basePath, or nil if that is not one of bases or a read fails.
func createPatch(basePath string, bases []digest.Hash, content *io.SectionReader) (patch []byte) {
	file, size, err := openWithSize(basePath)
	if err != nil {
		return nil
	}
	defer file.Close()
	viewContent(io.NewSectionReader(file, 0, min(size, delta.MaximumPatchedBytes)), func(base []byte) {
		if baseHash := digest.HashBytes(base); slices.Contains(bases, baseHash) {
			viewContent(content, func(data []byte) { patch = encodePatch(baseHash, delta.NewBase(base), data) })
		}
	})
	return patch
}

// viewContent calls use with the bytes of content, unless they cannot be read. It maps a large file, because a copy would take
// longer than use. If the file shrinks meanwhile, use is aborted.
func viewContent(content *io.SectionReader, use func([]byte)) {
	source, offset, size := content.Outer()
	file, isFile := source.(*os.File)
	if !isFile || size <= maximumInlineBytes {
		data := make([]byte, size)
		if _, err := io.ReadFull(io.NewSectionReader(content, 0, size), data); err == nil {
			use(data)
		}
		return
	}
	data, err := unix.Mmap(int(file.Fd()), offset, int(size), unix.PROT_READ, unix.MAP_SHARED|unix.MAP_POPULATE)
	if err != nil {
		return
	}
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		_ = unix.Munmap(data) // It cannot fail for the result of Mmap.
		if cause := recover(); cause != nil {
			if _, isFault := cause.(interface{ Addr() uintptr }); !isFault {
				panic(cause)
			}
		}
	}()
	use(data)
}

func newSectionReader(data []byte) *io.SectionReader {
	return io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data)))
}
