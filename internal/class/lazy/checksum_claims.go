package lazy

import (
	"strings"

	"lakemoor.example/crashcut/internal/class/collision"
)

// shortSumLength is the number of compared bytes up to which an intact checksum can resemble a torn one by chance.
const shortSumLength = 8

// claim is a comparison that was decided by the assumption, from the preimageCount preimages known then.
type claim struct {
	*digest
	stored value
	// decoded holds checksums that the format maps to stored, and alternatives all of them.
	decoded       storedSum
	alternatives  []storedSum
	preimageCount int
	// hasOtherLength means that stored equals bytes next to an end of the subject, which may end elsewhere in the flow.
	hasOtherLength bool
}

func (e *evaluator) addClaim(c claim) {
	if e.selectSample == nil {
		e.claims = append(e.claims, c)
		e.addCoverage(c.subject.algorithm)
	}
}

// newClaim returns the claim about d, whose format is injective, and the stock value stored. It lacks decoded.
func newClaim(d *digest, stored value) claim {
	c := claim{digest: d, stored: stored}
	sums, mask := d.format.DecodeValue(stored)
	for _, sum := range sums {
		c.alternatives = append(c.alternatives, storedSum{d.subject.algorithm, sum, mask})
	}
	return c
}

// confirmClaims reports whether the claims of the pass stand, now that all its preimages are known. If not, another
// pass is needed, which decides exactly where a stored value has no preimage and is no artifact of the crash.
func (e *evaluator) confirmClaims() bool {
	areConfirmed := true
	var unknown []claim
	for _, c := range e.claims {
		if e.hasPreimage(c) {
			e.isFieldFormat[c.format.Signature] = true
			areConfirmed = areConfirmed && len(e.listFittingPreimages(c)) == c.preimageCount
		} else {
			unknown = append(unknown, c)
		}
	}
	isArtifact := map[storedSum]bool{}
	for _, c := range unknown {
		isArtifact[c.decoded] = isArtifact[c.decoded] || e.isArtifact(c)
	}
	for _, c := range unknown {
		if !isArtifact[c.decoded] {
			e.needsExactMatch[c.decoded], areConfirmed = true, false
		}
	}
	return e.confirmOverlongClaims() && areConfirmed
}

// mayHaveOtherLength returns claim.hasOtherLength. t is the subject of c.
func (e *evaluator) mayHaveOtherLength(c claim, t *text) bool {
	if e.selectSample != nil || e.hasPreimage(c) {
		return false
	}
	lengths := c.subject.mixtures.ListArtifactLengths(c.decoded.sum, e.listEncoders(c))
	return len(lengths) > 0 && !e.impliesLength(t, lengths)
}

// impliesLength reports whether the flow implies that the length of t lies in one of ranges.
func (e *evaluator) impliesLength(t *text, ranges []collision.LengthRange) bool {
	var areNear []condition
	for _, lengths := range ranges {
		areNear = append(areNear, e.And(t.length.testAtLeast(int64(lengths.Minimum)), t.length.testAtLeast(int64(lengths.Maximum)+1).Not()))
	}
	return e.isExcludedInFull(e.Or(areNear...).Not())
}

// isExcludedInFull reports whether no state of the flow satisfies test. It skips no search, which would cost an enumeration.
func (e *evaluator) isExcludedInFull(test condition) bool {
	defer func(searchesInFull bool) { e.searchesInFull = searchesInFull }(e.searchesInFull)
	e.searchesInFull = true
	return e.simplifyCondition(test) == never
}

// listEncoders returns the ways in which a file may hold the stored value of c.
func (e *evaluator) listEncoders(c claim) []collision.Encoder {
	encoders := collision.ListEncoders(c.subject.algorithm)
	// In "crc ^ stored == 0" the field is a part of the format, and the 0 says nothing about it.
	if e.isFieldFormat[c.format.Signature] && c.format != e.formats.GetPlainFormat(c.subject.algorithm) {
		encoders = append(encoders, listFieldEncoders(c.format)...)
	}
	return encoders
}

// isArtifact reports whether the stored value of c is what a crash has made of a checksum field.
func (e *evaluator) isArtifact(c claim) bool {
	sum, mixtures, encoders := c.decoded.sum, c.subject.mixtures, e.listEncoders(c)
	if c.hasOtherLength {
		mixtures = nil
	}
	var occursAtTear collision.TearTest
	if len(c.decoded.mask)-strings.Count(string(c.decoded.mask), "\x00") <= shortSumLength {
		occursAtTear = e.occursAtTear
	}
	return e.registries[c.subject.algorithm].IsCrashDamage(sum, mixtures, encoders, occursAtTear)
}
