package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/base/durable"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/credentials"
)

// Old directories on a majority of the coordinators lack the later revocations, so the
// operator's machine keeps a copy of them.

// getRevocationDirectory returns the directory beside the credential that has one file for each revoked key of its cluster.
func (c *connection) getRevocationDirectory() string {
	return filepath.Join(filepath.Dir(c.configPath), "revoked-"+digest.HashBytes([]byte(c.Credential.Authority)).String()[:16])
}

// revokeCredentials sends request, and stores its keys for repeatRevocations.
func (c *connection) revokeCredentials(ctx context.Context, request api.RevokeRequest) error {
	if err := c.RevokeCredentials(ctx, request); err != nil {
		return err
	}
	directory := c.getRevocationDirectory()
	err := durable.MakeDirectory(directory)
	for _, key := range request.Keys {
		if err == nil {
			err = durable.WriteFile(filepath.Join(directory, digest.HashBytes([]byte(key)).String()), []byte(key))
		}
	}
	if err != nil {
		return withExitStatus(exitPassed, fmt.Errorf("warning: repeat this revocation after a restore, because its copy was not stored: %w", err))
	}
	return nil
}

// repeatRevocations sends the stored keys again, if the caller is an operator.
func (c *connection) repeatRevocations(ctx context.Context) error {
	if c.Credential.GetIdentity().Role != credentials.Operator {
		return nil
	}
	directory := c.getRevocationDirectory()
	entries, failures := os.ReadDir(directory)
	if errors.Is(failures, fs.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		path := filepath.Join(directory, entry.Name())
		key, err := os.ReadFile(path)
		if err == nil && entry.Name() == digest.HashBytes(key).String() { // Any other file is the remainder of an interrupted write.
			err = c.RevokeCredentials(ctx, api.RevokeRequest{Keys: []string{string(key)}})
		}
		if api.HasCode(err, api.Unavailable) {
			return err
		} else if err != nil {
			failures = errors.Join(failures, fmt.Errorf("repeat the revocation %s: %w", path, err))
		}
	}
	return failures
}
