package blobstore

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/blobstore/delta"
	"lakemoor.example/crashcut/internal/cluster/credentials"
)

// storeBase implements baseGetter for the node's copies: it also makes sure that the node has a whole copy of the base.
func (s *Service) storeBase(hash digest.Hash) (*delta.Base, error) {
	base, err := s.client.bases.getBase(hash, func() ([]byte, error) {
		if file, _, err := s.store.openCopy(hash); err == nil {
			defer file.Close()
			if content, err := decodeProgram(file, hash, rejectPatch); err == nil {
				return content, nil
			}
		}
		return s.client.downloadBase(hash)
	})
	if err != nil {
		return nil, err
	}
	_, err, _ = s.baseStores.Do(string(hash[:]), func() (any, error) {
		if s.store.isWholeCopy(hash) && s.reportCorruption(s.store.retainCopy(hash)) == nil {
			return nil, nil
		}
		if err := s.store.checkFreeSpace(s.config.MinimumFreeBytes / 2); err != nil {
			return nil, err
		}
		return nil, s.store.putBase(hash, base)
	})
	return base, err
}

// putBase stores a whole copy of base.
func (s *store) putBase(hash digest.Hash, base *delta.Base) error {
	var encoded bytes.Buffer
	if err := encodeBlob(&encoded, bytes.NewReader(base.GetContent())); err != nil {
		return err
	}
	return s.putCopy(hash, &encoded)
}

// maintainBases adds the bases that the node needs to isLive, and restores their copies. It returns
// an error if the list may be incomplete.
func (s *Service) maintainBases(isLive map[digest.Hash]bool, maximumAge time.Duration) (failures []error, err error) {
	hashes, err := s.store.listBases(isLive)
	if installed := s.listInstalledBases(); len(installed) > 0 && s.CheckFreeSpace() == nil {
		hashes[installed[0]] = true
	}
	for hash := range hashes {
		isLive[hash] = true
		if !s.store.isWholeCopy(hash) || s.reportCorruption(s.store.verifyCopy(hash, maximumAge)) != nil {
			_, err := s.storeBase(hash)
			failures = append(failures, err)
		}
	}
	return failures, err
}

// handleProgram is handleUpload for an executable whose sender lacks the preferred base. The node makes the patch.
func (s *Service) handleProgram(_ http.ResponseWriter, request *http.Request, hash digest.Hash) error {
	release, err := s.reserveBuffer(request)
	if err != nil {
		return err
	}
	defer release()
	encoded, err := api.ReadBody(io.LimitReader(request.Body, delta.MaximumPatchedBytes), request.ContentLength)
	if err == nil {
		encoded, err = s.convertToPatch(request.Context(), hash, encoded)
	}
	if err == nil {
		err = s.storeCopy(getPeerRole(request), hash, bytes.NewReader(encoded), int64(len(encoded)))
	}
	if err != nil {
		return err
	}
	return s.replicateBlob(request.Context(), hash)
}

// reserveBuffer bounds the patches and programs of one developer, which the node holds in memory.
func (s *Service) reserveBuffer(request *http.Request) (release func(), _ error) {
	sender, _ := credentials.GetPeerIdentity(request) // The zero role has no privileges.
	if sender.Role.IsNode() {
		return func() {}, nil
	}
	const budgetBytes = 2 * delta.MaximumPatchedBytes
	value, _ := s.bufferBudgets.LoadOrStore(sender, semaphore.NewWeighted(budgetBytes))
	budget, size := value.(*semaphore.Weighted), int64(min(uint64(request.ContentLength), delta.MaximumPatchedBytes)) // -1 is unknown.
	if !budget.TryAcquire(size) {
		return nil, fmt.Errorf("%w: the uploads of programs by %q in progress have over %d bytes", ErrUnavailable, sender.Name, budgetBytes)
	}
	return func() { budget.Release(size) }, nil
}

// convertToPatch returns the shorter of encoded and a patch against the preferred base.
func (s *Service) convertToPatch(ctx context.Context, hash digest.Hash, encoded []byte) ([]byte, error) {
	installed := s.listInstalledBases()
	if len(installed) == 0 || installed[0] == hash {
		return encoded, nil
	}
	if err := s.conversionSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.conversionSlots.Release(1)
	content, err := decodeProgram(bytes.NewReader(encoded), hash, s.client.getBase)
	if err != nil {
		return nil, err
	}
	if base, err := s.storeBase(installed[0]); err == nil { // Without the base, encoded is still valid.
		if patch := encodePatch(installed[0], base, content); len(patch) < len(encoded) {
			return patch, nil
		}
	}
	return encoded, nil
}
