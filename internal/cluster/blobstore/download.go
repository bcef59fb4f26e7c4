package blobstore

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"os"
	"slices"
	"time"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/base/durable"
)

// DownloadBytes returns the verified content of a blob.
func (c *Client) DownloadBytes(ctx context.Context, hash digest.Hash) ([]byte, error) {
	var content bytes.Buffer
	err := c.downloadBlob(ctx, hash, func(encoded io.Reader) error {
		content.Reset()
		return decodeBlob(&content, encoded, hash, c.getBase)
	})
	if err != nil {
		return nil, err
	}
	return content.Bytes(), nil
}

// DownloadFile atomically creates an executable file at path with the verified content of a blob.
func (c *Client) DownloadFile(ctx context.Context, hash digest.Hash, path string) error {
	return c.downloadBlob(ctx, hash, func(encoded io.Reader) error {
		return durable.WriteExecutable(path, func(content *os.File) error { return decodeBlob(content, encoded, hash, c.getBase) })
	})
}

// downloadBlob passes the copy of one storage node after another to receive, until it accepts one.
func (c *Client) downloadBlob(ctx context.Context, hash digest.Hash, receive func(encoded io.Reader) error) error {
	return c.downloadOrRedirect(ctx, hash, "", func(_ http.Header, body io.Reader) error { return receive(body) })
}

// downloadOrRedirect is downloadBlob for a worker: if source is not empty, a storage node may answer
// with sourcesHeader instead of the blob.
func (c *Client) downloadOrRedirect(
	ctx context.Context, hash digest.Hash, source string, receive func(http.Header, io.Reader) error,
) error {
	leader := c.followLeader()
	nodes, err := c.rankNodes(ctx, hash)
	if err != nil {
		return err
	}
	if nodes[0] == leader && len(nodes) > 1 {
		nodes[0], nodes[1] = nodes[1], nodes[0]
	}
	downloadErr := c.downloadFromNodes(ctx, hash, source, nodes, receive)
	if !errors.Is(downloadErr, ErrNotFound) {
		return downloadErr
	}
	// The copies may be on nodes that were added since the last listing.
	c.expireNodeList()
	current, err := c.rankNodes(ctx, hash)
	if err != nil {
		return err
	}
	if added := slices.DeleteFunc(current, func(node string) bool { return slices.Contains(nodes, node) }); len(added) > 0 {
		return c.downloadFromNodes(ctx, hash, source, added, receive)
	}
	return downloadErr
}

func (c *Client) downloadFromNodes(
	ctx context.Context, hash digest.Hash, source string, nodes []string, receive func(http.Header, io.Reader) error,
) error {
	var failures []error
	for _, timeout := range []time.Duration{responseTimeout, slowTimeout} {
		var slowNodes []string
		for _, node := range nodes {
			err := c.sendExchange(ctx, exchange{method: http.MethodGet, address: node, path: getBlobPath(hash),
				source: source, timeout: timeout, requiresMinimumRate: timeout != slowTimeout, receive: receive})
			switch _, isLocal := errors.AsType[*fs.PathError](err); {
			case err == nil || ctx.Err() != nil || isLocal:
				return err
			case errors.Is(err, errTimeout) && timeout != slowTimeout:
				slowNodes = append(slowNodes, node)
				continue
			case errors.Is(err, ErrCorrupt):
				// The node's periodic scrub finds the corruption if this request is lost.
				_ = c.sendExchange(ctx,
					exchange{method: http.MethodPost, address: node, path: getBlobPath(hash) + verifySuffix, timeout: responseTimeout})
			}
			failures = append(failures, err)
		}
		nodes = slowNodes
	}
	return summarizeErrors(hash, failures)
}
