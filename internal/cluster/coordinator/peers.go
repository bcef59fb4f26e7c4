package coordinator

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/backup"
	"lakemoor.example/crashcut/internal/cluster/credentials"
	"lakemoor.example/crashcut/internal/cluster/ledger"
	"lakemoor.example/crashcut/internal/cluster/multiplex"
	"lakemoor.example/crashcut/internal/cluster/replication"
)

// peerProtocolVersion is the version of envelopes, of log entries and of the other messages between coordinators.
// Unlike api.Version, it can rise without refusing any client.
const peerProtocolVersion = 1

const upgradeInstruction = "stop all coordinators, and start them with one release"

// The methods that coordinators call on each other.
var (
	// An envelope may hold a whole snapshot.
	deliverEnvelopes = peerMethod[[]replication.Envelope, *replication.Envelope]{
		Name: "deliver-envelopes", RequestLimit: 2 << 30,
	}
	describeGroup = peerMethod[api.Empty, groupDescription]{Name: "describe-group"}
	getLedgerCopy = peerMethod[api.Empty, backup.LedgerCopy]{Name: "get-ledger-copy"}
)

// peerHeader identifies the sender of each request and response.
type peerHeader struct {
	ProtocolVersion int `json:"protocol_version"`
	// LedgerVersion is the earliest format that the sender can write.
	LedgerVersion int    `json:"ledger_version"`
	ClusterID     string `json:"cluster_id"`
}

type peerMessage[Body any] struct {
	Header peerHeader `json:"header"`
	Body   Body       `json:"body"`
}

type peerMethod[Request, Response any] api.Method[peerMessage[Request], peerMessage[Response]]

func (s *Server) getPeerHeader() peerHeader {
	return peerHeader{peerProtocolVersion, ledger.OldestRelease.Version, s.config.Credential.GetClusterID()}
}

func (s *Server) checkPeerHeader(header peerHeader) error {
	own := s.getPeerHeader()
	if header.ProtocolVersion != own.ProtocolVersion || header.LedgerVersion > ledger.LatestRelease.Version {
		return api.NewError(api.Invalid,
			"the peer runs another release, with the protocol version %d.%d, and %s has %d.%d; %s",
			header.ProtocolVersion, header.LedgerVersion,
			s.config.Address, own.ProtocolVersion, own.LedgerVersion, upgradeInstruction)
	}
	if header.ClusterID != own.ClusterID {
		return api.NewError(api.Invalid, "the peer belongs to the cluster %.32s, and %s to %s",
			header.ClusterID, s.config.Address, own.ClusterID)
	}
	return nil
}

func (m peerMethod[Request, Response]) getMethod() api.Method[peerMessage[Request], peerMessage[Response]] {
	return api.Method[peerMessage[Request], peerMessage[Response]](m)
}

func (m peerMethod[Request, Response]) callPeer(
	ctx context.Context, s *Server, address string, request Request,
) (body Response, _ error) {
	response, err := m.getMethod().Call(ctx, s.httpClient, address, peerMessage[Request]{s.getPeerHeader(), request})
	if err == nil {
		err = s.checkPeerHeader(response.Header)
	} else if errors.Is(err, multiplex.ErrUpgradeRefused) { // The first releases offer it only to workers.
		err = api.NewError(api.Invalid, "the peer runs an earlier release (%v); %s", err, upgradeInstruction)
	}
	if err != nil {
		return body, fmt.Errorf("coordinator %s: %w", address, err)
	}
	return response.Body, nil
}

func addPeerMethod[Request, Response any](
	s *Server, mux *http.ServeMux, method peerMethod[Request, Response],
	serve func(context.Context, Request) (Response, error),
) {
	addMethod(s, mux, method.getMethod(), coordinatorAccess,
		func(ctx context.Context, request peerMessage[Request]) (response peerMessage[Response], err error) {
			response.Header = s.getPeerHeader()
			if err = s.checkPeerHeader(request.Header); err == nil {
				response.Body, err = serve(ctx, request.Body)
			}
			return response, err
		})
}

func (s *Server) sendEnvelopes(
	ctx context.Context, address string, envelopes []replication.Envelope,
) (*replication.Envelope, error) {
	return deliverEnvelopes.callPeer(ctx, s, address, envelopes)
}

func (s *Server) receiveEnvelopes(
	ctx context.Context, envelopes []replication.Envelope,
) (*replication.Envelope, error) {
	for _, envelope := range envelopes {
		if err := checkMemberID(getCaller(ctx), envelope.Members, envelope.From); err != nil {
			return nil, err
		}
	}
	replica := s.replica.Load()
	if replica == nil {
		if len(envelopes) > 0 {
			s.announcedMembers.Store(&envelopes[0].Members)
		}
		return nil, s.getStartObstacle()
	}
	return replica.Deliver(ctx, envelopes)
}

// checkMemberID returns an error if identity is restricted to another member than that in slot.
func checkMemberID(identity credentials.Identity, members []replication.Member, slot int) error {
	if identity.MemberID == 0 || slot < 0 || slot >= len(members) { // The replica drops an envelope without such a slot.
		return nil
	}
	if memberID := replication.GetMemberID(members, slot); memberID != identity.MemberID {
		return api.NewError(api.Forbidden, "the credential %q belongs to member %d, and %s is member %d; issue one with that --member-id",
			identity.Name, identity.MemberID, members[slot].Address, memberID)
	}
	return nil
}
