// Package submit is a developer's side of a cluster: it uploads traces and targets, submits their jobs and
// downloads blobs, with retries. The commands, the benchmarks and the fault tests all use it.
package submit

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/blobstore"
	"lakemoor.example/crashcut/internal/cluster/client"
	"lakemoor.example/crashcut/internal/cluster/credentials"
	"lakemoor.example/crashcut/internal/job/execution"
)

const (
	transferRetryDelay = 500 * time.Millisecond
	// diskRetryDelay is the retry time of an upload that was refused for lack of space.
	diskRetryDelay = 10 * time.Minute
)

// Connection is a client of the coordinators and of the storage nodes. It is safe for concurrent use.
type Connection struct {
	// Client.RetryTimeout also limits the retries of each transfer.
	*client.Client
	Credential *credentials.Credential

	blobs *blobstore.Client
	// blobPaths maps the hash of a blob that is on this machine to its path.
	blobPaths     sync.Map
	downloadCount atomic.Int64

	scratchMutex sync.Mutex
	scratch      *execution.ScratchRoot
}

// NewConnection returns a connection to the cluster that credential names. The caller must call Close.
func NewConnection(credential *credentials.Credential) *Connection {
	c := &Connection{
		Client:     client.New(credential.Coordinators, credential.NewClientTLS(credentials.Coordinator)),
		Credential: credential, blobs: blobstore.NewClient(credential),
	}
	c.blobs.GetCoordinators = c.GetCoordinators
	return c
}

// StartConnecting overlaps the handshakes and the search for the leader with the caller's preparations.
func (c *Connection) StartConnecting(ctx context.Context) {
	go c.FindLeader()
	go c.blobs.Connect(ctx)
}

// Close releases the connections and removes the scratch directory.
func (c *Connection) Close() {
	c.Client.Close()
	c.blobs.Close()
	c.scratchMutex.Lock()
	defer c.scratchMutex.Unlock()
	if c.scratch != nil {
		_ = c.scratch.Close() // The next run removes whatever is left.
	}
}

// GetScratchDirectory returns the directory for recorded and downloaded files. Its first call creates it.
func (c *Connection) GetScratchDirectory() (path string, err error) {
	c.scratchMutex.Lock()
	defer c.scratchMutex.Unlock()
	if c.scratch == nil {
		if c.scratch, err = execution.CreateScratchRoot(""); err != nil {
			return "", err
		}
	}
	return c.scratch.Path, nil
}

// GetBlobPath returns a file that holds the blob until Close.
func (c *Connection) GetBlobPath(ctx context.Context, hash digest.Hash) (string, error) {
	if path, exists := c.blobPaths.Load(hash); exists {
		return path.(string), nil
	}
	path, err := c.DownloadFile(ctx, hash)
	if err == nil {
		c.blobPaths.Store(hash, path)
	}
	return path, err
}

// DownloadFile returns a new file in the scratch directory that holds the blob. The caller may remove it.
func (c *Connection) DownloadFile(ctx context.Context, hash digest.Hash) (string, error) {
	directory, err := c.GetScratchDirectory()
	if err != nil {
		return "", err
	}
	path := filepath.Join(directory, fmt.Sprintf("%s.%d", hash, c.downloadCount.Add(1)))
	if err := c.retryTransfer(ctx, func() error { return c.blobs.DownloadFile(ctx, hash, path) }); err != nil {
		return "", fmt.Errorf("download of blob %s: %w", hash, err)
	}
	return path, nil
}

// DownloadBytes returns the content of a blob from the storage nodes.
func (c *Connection) DownloadBytes(ctx context.Context, hash digest.Hash) (content []byte, err error) {
	err = c.retryTransfer(ctx, func() (err error) {
		content, err = c.blobs.DownloadBytes(ctx, hash)
		return err
	})
	return content, err
}

// Blob is the file at Path or, if Path is empty, Content.
type Blob struct {
	Path    string
	Content []byte
}

// UploadBlob stores blob, whose content has hash, in the cluster.
func (c *Connection) UploadBlob(ctx context.Context, hash digest.Hash, blob Blob) error {
	err := c.retryTransfer(ctx, func() error {
		if blob.Path != "" {
			return c.blobs.UploadHashedFile(ctx, blob.Path, hash)
		}
		_, err := c.blobs.UploadBytes(ctx, blob.Content)
		return err
	})
	if err != nil {
		return fmt.Errorf("upload: %w", err)
	}
	if blob.Path != "" {
		c.blobPaths.Store(hash, blob.Path)
	}
	return nil
}

// retryTransfer repeats transfer while storage nodes are unavailable, as the client does for
// coordinators. It returns an *api.Error, or the cause of the end of ctx.
func (c *Connection) retryTransfer(ctx context.Context, transfer func() error) error {
	var deadline time.Time
	for {
		err := transfer()
		switch {
		case err == nil:
			return nil
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case errors.Is(err, blobstore.ErrDiskFull):
			return &api.Error{Code: api.Refused, Message: err.Error(), RetryAfter: diskRetryDelay}
		case errors.Is(err, blobstore.ErrForbidden):
			return api.NewError(api.Forbidden, "%v", err)
		case errors.Is(err, blobstore.ErrNotFound):
			return api.NewError(api.MissingBlob, "%v", err)
		case deadline.IsZero():
			deadline = time.Now().Add(c.RetryTimeout)
		case time.Now().After(deadline):
			return api.NewError(api.Unavailable, "%v", err)
		}
		select {
		case <-ctx.Done():
		case <-time.After(transferRetryDelay):
		}
	}
}
