package credentials

import (
	"crypto/x509"
	"fmt"
	"slices"
)

// RotationStepCount is the number of calls of Rotate that replace an authority's key.
const RotationStepCount = 3

// Rotate does the next step of a rotation, and returns its number: 1 also trusts a new key, 2 signs with that, and 3
// ends the trust in the previous one. The credentials of two consecutive steps accept each other.
func (a *Authority) Rotate() (step int, err error) {
	a.ClusterID = a.GetClusterID()
	switch {
	case a.NextKey != "":
		a.PreviousCertificate, a.Certificate, a.Key = a.Certificate, a.NextCertificate, a.NextKey
		a.NextCertificate, a.NextKey = "", ""
		return 2, nil
	case a.PreviousCertificate != "":
		a.PreviousCertificate = ""
		return 3, nil
	}
	a.NextCertificate, a.NextKey, err = createAuthorityCertificate()
	return 1, err
}

// Renew returns a credential with a new key and the identity, lifetime and addresses of previous, which may have expired.
func (a *Authority) Renew(previous *Credential) (*Credential, error) {
	leaf := previous.getKeys().keyPair.Leaf
	renewed, err := a.IssueIdentity(previous.identity, leaf.NotAfter.Sub(leaf.NotBefore)-clockSkewAllowance)
	if err != nil {
		return nil, err
	}
	isIssuer := func(root *x509.Certificate) bool { return leaf.CheckSignatureFrom(root) == nil }
	if !slices.ContainsFunc(renewed.getKeys().roots, isIssuer) {
		return nil, fmt.Errorf("the cluster %s does not trust the key that has signed the credential; issue a new one", a.GetClusterID())
	}
	renewed.Coordinators, renewed.StorageNodes = previous.Coordinators, previous.StorageNodes
	return renewed, nil
}
