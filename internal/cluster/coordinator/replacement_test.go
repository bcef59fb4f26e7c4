package coordinator_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/cluster/api"
)

// Each step starts as soon as its condition holds, as in an operator's script.
func TestRollingReplacementLosesNoBlob(t *testing.T) {
	t.Parallel()
	for name, waitUntilReady := range map[string]func(*testCluster){
		"states": func(c *testCluster) {
			for isReady := false; !isReady; {
				nodes, err := c.operator.ListNodes(c.ctx)
				requireNoError(c.t, err)
				isReady = !slices.ContainsFunc(nodes.Coordinators, func(member api.Coordinator) bool {
					return member.State != api.NodeLeader && member.State != api.NodeFollower
				})
			}
		},
		"wait": func(c *testCluster) {
			_, err := c.operator.WaitUntilRedundant(c.ctx, func([]api.StorageNode) {})
			requireNoError(c.t, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, 3, nil)
			submissions := c.newSubmissions(30, 1)
			for index := range submissions {
				submissions[index].Spec.Trace = c.uploadBlob(fmt.Sprint("trace ", index))
			}
			c.submitJobs(c.operator, "night", submissions)
			for _, node := range c.nodes {
				c.wipeNode(node)
				c.startNode(node)
				waitUntilReady(c)
				for _, submission := range submissions {
					_, err := os.Stat(filepath.Join(node.config.DataDirectory, "blobs", "v1", submission.Spec.Trace.String()))
					requireNoError(t, err)
				}
			}
		})
	}
}

func TestNodeThatCannotFetchItsShareIsNotReady(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, nil)
	c.submitJobs(c.operator, "night", c.newSubmissions(1, 1))
	full := c.nodes[0]
	c.wipeNode(full)
	full.config.MinimumFreeBytes = math.MaxInt64 / 2
	c.startNode(full)

	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	nodes, err := c.operator.WaitUntilRedundant(ctx, func(pending []api.StorageNode) {
		if len(pending) == 1 && pending[0].State == api.NodeCatchingUp &&
			strings.Contains(pending[0].Blobs.String(), "1 missing: blob storage is full") {
			cancel()
		}
	})
	if !errors.Is(err, context.Canceled) {
		t.Fatalf("the wait ended with %+v and the error %v", nodes, err)
	}
}
