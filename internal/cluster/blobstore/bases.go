package blobstore

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sync/singleflight"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/blobstore/delta"
)

// A build is stored and sent as a patch against a program of the release, its base, which most machines have
// installed; see journal/delta-uploads.md. A base is also a blob. Each node with a patch keeps a whole copy of
// its base, so a patch outlives the installation, and depends on no other node.
const (
	// patchMagic begins an encoded blob that continues with the hash of a base and a delta.Base.AppendPatch.
	patchMagic       = "CCP2"
	patchHeaderBytes = len(patchMagic) + len(digest.Hash{})
	// maximumLoadedBaseCount bounds the bases in memory.
	maximumLoadedBaseCount = 3
	// maximumConcurrentProgramCount bounds the conversions to patches, and the loads of bases. A few kB can expand to
	// delta.MaximumPatchedBytes in each.
	maximumConcurrentProgramCount = 2
)

// baseGetter returns the base with a hash.
type baseGetter func(digest.Hash) (*delta.Base, error)

var errPatchedBase = fmt.Errorf("%w: the copy of a base is itself a patch", ErrNotFound)

func rejectPatch(digest.Hash) (*delta.Base, error) { return nil, errPatchedBase }

// baseSet holds the bases that a process has used. It is safe for concurrent use.
type baseSet struct {
	// installedPaths has the files that may be bases, the most similar to a target first.
	installedPaths []string
	loads          singleflight.Group
	// loadSlots is created by the first load.
	loadSlots chan struct{}

	mutex  sync.Mutex
	loaded map[digest.Hash]*delta.Base
}

func listInstalledPrograms() []string {
	path, err := os.Executable()
	if err != nil {
		return nil
	}
	return []string{filepath.Join(filepath.Dir(path), "stripefs"), filepath.Join(filepath.Dir(path), "crashcut")}
}

// hashInstalledBases returns the hashes of those installedPaths that exist.
func (s *baseSet) hashInstalledBases() (hashes []digest.Hash) {
	for _, path := range s.installedPaths {
		if hash, err := digest.HashFile(path); err == nil {
			hashes = append(hashes, hash)
		}
	}
	return hashes
}

// getBase returns a base from memory, from an installed program or else from readContent.
func (s *baseSet) getBase(hash digest.Hash, readContent func() ([]byte, error)) (*delta.Base, error) {
	base, err, _ := s.loads.Do(string(hash[:]), func() (any, error) {
		s.mutex.Lock()
		base := s.loaded[hash]
		if s.loadSlots == nil {
			s.loadSlots = make(chan struct{}, maximumConcurrentProgramCount)
		}
		s.mutex.Unlock()
		if base != nil {
			return base, nil
		}
		s.loadSlots <- struct{}{}
		defer func() { <-s.loadSlots }()
		content, err := s.readInstalledBase(hash)
		if err != nil {
			content, err = readContent()
		}
		if err != nil {
			return base, err
		} else if len(content) > delta.MaximumPatchedBytes {
			return base, errTooLargeForPatch
		}
		base = delta.NewBase(content)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if len(s.loaded)%maximumLoadedBaseCount == 0 {
			s.loaded = map[digest.Hash]*delta.Base{}
		}
		s.loaded[hash] = base
		return base, nil
	})
	return base.(*delta.Base), err
}

func (s *baseSet) readInstalledBase(hash digest.Hash) ([]byte, error) {
	for _, path := range s.installedPaths {
		if content, err := os.ReadFile(path); err == nil && digest.HashBytes(content) == hash {
			return content, nil
		}
	}
	return nil, ErrNotFound
}

var errTooLargeForPatch = fmt.Errorf("%w: it exceeds the limit of %d bytes for patches", ErrCorrupt, delta.MaximumPatchedBytes)

// programBuffer collects content of at most delta.MaximumPatchedBytes.
type programBuffer struct{ content bytes.Buffer }

func (b *programBuffer) Write(data []byte) (int, error) {
	if b.content.Len()+len(data) > delta.MaximumPatchedBytes {
		return 0, errTooLargeForPatch
	}
	return b.content.Write(data)
}

// decodeProgram is decodeBlob for content that is a base, or is to become a patch.
func decodeProgram(encoded io.Reader, hash digest.Hash, getBase baseGetter) ([]byte, error) {
	var buffer programBuffer
	err := decodeBlob(&buffer, encoded, hash, getBase)
	return buffer.content.Bytes(), err
}

func encodePatch(baseHash digest.Hash, base *delta.Base, content []byte) []byte {
	return base.AppendPatch(append([]byte(patchMagic), baseHash[:]...), content)
}

// parsePatchHeader returns the base of the encoded blob that begins with header, or zero if it is whole.
func parsePatchHeader(header []byte) digest.Hash {
	if len(header) < patchHeaderBytes || string(header[:len(patchMagic)]) != patchMagic {
		return digest.Hash{}
	}
	return digest.Hash(header[len(patchMagic):])
}

// getBase implements baseGetter. Concurrent callers share a download, so no context ends it.
func (c *Client) getBase(hash digest.Hash) (*delta.Base, error) {
	return c.bases.getBase(hash, func() ([]byte, error) { return c.downloadBase(hash) })
}

func (c *Client) downloadBase(hash digest.Hash) (content []byte, err error) {
	err = c.downloadBlob(context.Background(), hash, func(encoded io.Reader) (err error) {
		content, err = decodeProgram(encoded, hash, rejectPatch)
		return err
	})
	return content, err
}

// listClusterBases returns the programs that a storage node has installed, as of the last list of nodes.
func (c *Client) listClusterBases() []digest.Hash {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.clusterBases
}

// loadPreferredBase gets the base of new builds into memory, so that no unit waits for it. Workers that
// lack it pass it to each other.
func (c *Cache) loadPreferredBase(ctx context.Context) {
	hashes := c.client.listClusterBases()
	if len(hashes) == 0 {
		return
	}
	readContent := func() ([]byte, error) { return c.client.downloadBase(hashes[0]) }
	if !slices.Contains(c.client.bases.hashInstalledBases(), hashes[0]) {
		if path, release, err := c.Acquire(ctx, hashes[0]); err == nil {
			defer release()
			readContent = func() ([]byte, error) { return os.ReadFile(path) }
		}
	}
	_, _ = c.client.bases.getBase(hashes[0], readContent) // The first patch tries again.
}
