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

// claimDirectory records that directory belongs to clusterID, unless it belongs to another cluster. The garbage
// collection would remove all blobs of that one.
func claimDirectory(directory, clusterID string) error {
	path := filepath.Join(directory, clusterIDFileName)
	owner, err := os.ReadFile(path)
	switch {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return err
	case len(owner) == 0:
		return errors.Join(durable.MakeDirectory(directory), durable.WriteFile(path, []byte(clusterID)))
	case string(owner) != clusterID:
		return fmt.Errorf("%s belongs to the cluster %.32s, and the credential to %s; "+
			"pass that cluster's credential, or an empty data directory", directory, owner, clusterID)
	}
	return nil
}
