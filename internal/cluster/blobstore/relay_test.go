package blobstore

import (
	"encoding/hex"
	"os"
	"testing"

	"lakemoor.example/crashcut/test/testutil"
)

func TestWorkerStoresIncompressibleBlobOnceAndRelaysBothEncodings(t *testing.T) {
	random := generateContent(5, 2*minimumSharedBytes+17)
	for isIncompressible, content := range map[bool][]byte{true: random, false: hex.AppendEncode(nil, random)} {
		cluster := startCluster(t, 1)
		hash := testutil.RequireValue(cluster.newClient().UploadBytes(t.Context(), content))(t)
		first, _ := cluster.startCache(1 << 30)
		second, _ := cluster.startCache(1 << 30)
		for _, cache := range []*Cache{first, second} {
			acquireVerified(t, cache, hash)()
			decoded := testutil.RequireValue(os.Stat(cache.getPath(hash)))(t)
			if relayed := testutil.RequireValue(os.Stat(cache.getPath(hash) + encodedSuffix))(t); os.SameFile(decoded, relayed) != isIncompressible {
				t.Errorf("isIncompressible is %t, and the cache has files of %d and %d bytes", isIncompressible, decoded.Size(), relayed.Size())
			}
		}
		if byteCount := readCounter(second.metrics.storageBytes); byteCount != 0 {
			t.Errorf("isIncompressible is %t, and the second worker took %d bytes from storage", isIncompressible, byteCount)
		}
	}
}
