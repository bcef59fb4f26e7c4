package stripefs_test

import (
	"errors"
	"fmt"
	"syscall"
	"testing"

	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/test/testutil"
)

func TestNoClientSeesARestartResetTheShrinkCount(t *testing.T) {
	t.Parallel()
	for _, servers := range [][]int{{0}, {1}, {0, 1}} {
		for _, kind := range []string{"kill", "power-loss", "clean-stop", "recover"} {
			t.Run(fmt.Sprint(kind, servers), func(t *testing.T) {
				cluster := startFaultyCluster(t, stripefs.DefaultModel)
				client := stripefs.NewClient(cluster)
				for _, call := range []clientCall{newCreateCall("/file"), newWriteCall("/file", 0, 20), newTruncateCall("/file", 10), (*stripefs.Client).SyncAll} {
					requireNoError(t, call(client))
				}
				file := testutil.RequireValue(client.Open("/file"))(t).Entry
				switch kind {
				case "clean-stop":
					cluster.restartCleanly(servers...)
				case "recover":
					cluster.recoverDisks()
				default:
					for _, server := range servers {
						cluster.restartServer(server, kind == "power-loss")
					}
				}
				count, err := client.GetShrinkCount(file)
				if kind == "recover" || kind != "clean-stop" && len(servers) == stripefs.MetadataServerCount {
					if !errors.Is(err, syscall.ESHUTDOWN) && !errors.Is(err, syscall.EUCLEAN) {
						t.Errorf("the result is %d, %v, expected a refusal after the loss of both copies", count, err)
					}
				} else if count != 1 || err != nil {
					t.Errorf("the result is %d, %v, expected the shrink count 1", count, err)
				}
			})
		}
	}
}
