// Package storage runs a node that stores blobs without being a coordinator.
package storage

import (
	"context"
	"log/slog"
	"net"
	"time"

	"golang.org/x/sync/errgroup"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/blobstore"
	"lakemoor.example/crashcut/internal/cluster/client"
	"lakemoor.example/crashcut/internal/cluster/credentials"
	"lakemoor.example/crashcut/internal/cluster/node"
)

const peerListInterval = 2 * time.Second

// Config configures a storage node.
type Config struct {
	// Credential has the role of a coordinator, and Address among its StorageNodes.
	Credential    *credentials.Credential
	Address       string
	Listener      net.Listener
	DataDirectory string
	Logger        *slog.Logger
}

// Run serves, repairs and collects blobs until ctx ends or the credential is rejected. It starts to serve once a
// coordinator has sent the list of revoked certificates.
func Run(ctx context.Context, config Config) error {
	defer config.Listener.Close()
	coordinators := client.New(config.Credential.Coordinators, config.Credential.NewClientTLS(credentials.Coordinator))
	defer coordinators.Close()
	registry := node.NewRegistry()
	var revocations node.Revocations
	var service *blobstore.Service
	service, err := blobstore.NewService(blobstore.ServiceConfig{
		Directory: config.DataDirectory, Address: config.Address, Credential: config.Credential, Logger: config.Logger, Registerer: registry,
		GetCoordinators: coordinators.GetCoordinators, GetRevokedKeys: revocations.GetKeys,
		GetLiveBlobs: func(ctx context.Context) (blobstore.LiveBlobs, error) {
			return service.GetClient().ListLiveBlobs(ctx, coordinators.GetCoordinators())
		},
	})
	if err != nil {
		return err
	}
	mux := node.NewMux(registry)
	mux.Handle(blobstore.PathPrefix, service)
	group, ctx := errgroup.WithContext(ctx)
	for isServing := false; ctx.Err() == nil; {
		peers, err := coordinators.ListPeers(ctx)
		switch {
		case err == nil:
			revocations.SetKeys(peers.Revoked)
			service.RetainSources(peers.Incarnations)
		case api.HasCode(err, api.Forbidden):
			group.Go(func() error { return err })
		case ctx.Err() == nil:
			config.Logger.Warn("coordinator call failed", "error", err)
		}
		if err == nil && !isServing {
			if err := service.ClaimDirectory(); err != nil {
				return err
			}
			isServing = true
			config.Logger.Info("storage node started", "address", config.Address)
			group.Go(func() error { service.Run(ctx); return nil })
			group.Go(func() error {
				coordinators.MonitorLedger(ctx, config.DataDirectory, config.Credential.GetClusterID(), config.Logger)
				return nil
			})
			group.Go(func() error {
				return node.Serve(ctx, config.Credential, config.Listener, revocations.RejectRevoked(mux), config.Logger)
			})
		}
		select {
		case <-ctx.Done():
		case <-time.After(peerListInterval):
		}
	}
	return group.Wait()
}
