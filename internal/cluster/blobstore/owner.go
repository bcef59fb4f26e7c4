package blobstore

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"lakemoor.example/crashcut/internal/base/durable"
)

const clusterIDFileName = "cluster-id"

// checkOwner returns an error if directory belongs to another cluster than clusterID. The garbage collection would
// remove all blobs of that one.
func checkOwner(directory, clusterID string) (isClaimed bool, _ error) {
	owner, err := os.ReadFile(filepath.Join(directory, clusterIDFileName))
	switch {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return false, err
	case len(owner) > 0 && string(owner) != clusterID:
		return false, fmt.Errorf("%s belongs to the cluster %.32s, and the credential to %s; "+
			"pass that cluster's credential, or an empty data directory", directory, owner, clusterID)
	}
	return len(owner) > 0, nil
}

// ClaimDirectory records that the directory belongs to the credential's cluster. A node calls it once that cluster has
// accepted it, so that a start with a wrong credential changes nothing.
func (s *Service) ClaimDirectory() error {
	clusterID := s.config.Credential.GetClusterID()
	if isClaimed, err := checkOwner(s.config.Directory, clusterID); isClaimed || err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(s.config.Directory, clusterIDFileName), []byte(clusterID))
}
