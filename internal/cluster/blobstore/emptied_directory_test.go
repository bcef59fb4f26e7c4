package blobstore

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"lakemoor.example/crashcut/test/testutil"
)

func TestRunningNodeHealsAfterItsDirectoryIsEmptied(t *testing.T) {
	c := startCluster(t, 2)
	hash := testutil.RequireValue(c.newClient().UploadBytes(t.Context(), []byte("trace")))(t)
	c.liveBlobs = append(c.liveBlobs, hash)
	node := c.nodes[0]
	for _, entry := range testutil.RequireValue(os.ReadDir(node.config.Directory))(t) {
		if err := os.RemoveAll(filepath.Join(node.config.Directory, entry.Name())); err != nil {
			t.Fatal(err)
		}
	}
	c.runMaintenance()
	if err := node.store.verifyCopy(hash, 0); err != nil {
		t.Error(err)
	}
	if err := node.store.checkpointJournal(time.Now()); err != nil {
		t.Error(err)
	}
}
