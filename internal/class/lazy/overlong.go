package lazy

import (
	"slices"
	"strings"

	"go.starlark.net/starlark"

	"lakemoor.example/crashcut/internal/class/collision"
	"lakemoor.example/crashcut/internal/class/sumformat"
	"lakemoor.example/crashcut/sdk/checksum"
)

// A field of a split is overlong where a crash has lost its separator, and it runs on to any later one. In a log of n lines,
// each line then has up to n ends. The operations here handle those ends without a flow, a condition or a search for each.

// shortContentLimit bounds the contents of one suffix that are compared with a digest without a fork.
const shortContentLimit = 64

// suffixText describes the value base[start:].
type suffixText struct {
	base  *text
	start number
}

func (t *text) mayBeOverlong() bool {
	return t.overlongLength > 0 && t.length.maximum >= t.overlongLength
}

// getRegularPrefix returns the bytes of t before its first possible separator.
func (t *text) getRegularPrefix() *text {
	return t.getSubtext(0, t.length.clampRange(0, t.overlongLength-1))
}

// forkOnOverlong calls onRegular and onOverlong with t, cut to the lengths that it has in each flow. t may be overlong.
func (e *evaluator) forkOnOverlong(t *text, onRegular, onOverlong func(*text) value) value {
	return e.forkOnCondition(t.length.testAtLeast(t.overlongLength),
		func() value { return onOverlong(t.getSubtext(0, t.length.keepValuesFrom(t.overlongLength))) },
		func() value { return onRegular(t.getRegularPrefix()) })
}

// getLazySuffix returns t[start:] for a start that is not negative.
func (e *evaluator) getLazySuffix(t *text, start number) value {
	getSuffix := func(start int64) value { return e.simplifyText(t.getSuffix(start)) }
	if start.isConstant() {
		return getSuffix(start.minimum)
	}
	return &thunk{
		sample: newString("", t.isBytes), suffix: &suffixText{t, start}, compute: func() value { return e.forkOnNumber(start, getSuffix) },
	}
}

// cutAtLast returns the parts of t before and after the last occurrence of separator. If there is none, they are "" and t.
func (e *evaluator) cutAtLast(t *text, separator string) (head, tail value) {
	literal := newLiteral(separator, t.isBytes)
	position := e.selectLast(-int64(len(separator)), e.listCandidates(t, separator, false), func(position int64) condition {
		return e.testSubstringAt(t, position, literal)
	})
	return t.getSubtext(0, position), e.getLazySuffix(t, position.addConstant(int64(len(separator))))
}

// splitOffLastField implements rpartition, and rsplit with a maxsplit of 1, for a text that may be overlong. It returns nil
// for any other call.
func (e *evaluator) splitOffLastField(t *text, name string, arguments []value) value {
	isPartition := name == "rpartition" && len(arguments) == 1
	if !isPartition && (name != "rsplit" || len(arguments) != 2 || !isIdentical(arguments[1], starlark.MakeInt(1))) {
		return nil
	}
	separator, _ := arguments[0].(starlark.String)
	if len(separator) != 1 && (!isPartition || separator == "") {
		return nil
	}
	callOnRegular := func(t *text) value { return e.callMethod(e.simplifyText(t), name, arguments, nil) }
	return e.forkOnOverlong(t, callOnRegular, func(t *text) value {
		head, tail := e.cutAtLast(t, string(separator))
		if isPartition {
			getSeparator := func() value {
				return e.selectValue(e.testSubstring(t, string(separator)), separator, starlark.String(""))
			}
			return starlark.Tuple{head, &thunk{sample: separator, compute: getSeparator}, tail}
		}
		return e.newList([]guarded{{e.simplifyCondition(e.testSubstring(t, string(separator))), head}, {always, tail}})
	})
}

// overlongClaim is the claim that none of fields has a checksum in decoded.
type overlongClaim struct {
	claim
	fields []overlongField
}

// overlongField is the lengths of a text from minimum to maximum.
type overlongField struct {
	text             *text
	minimum, maximum int64
}

// getOverlongClaim returns the claim for c.decoded, or nil if overlong fields have to be compared like any other text.
func (e *evaluator) getOverlongClaim(c claim) *overlongClaim {
	if e.selectSample != nil || e.matchesOverlongField[c.decoded] || e.needsExactMatch[c.decoded] || c.decoded.hasResidue() {
		return nil
	}
	if e.overlongClaims[c.decoded] == nil {
		e.overlongClaims[c.decoded] = &overlongClaim{claim: c}
	}
	e.addCoverage(c.subject.algorithm)
	return e.overlongClaims[c.decoded]
}

// confirmOverlongClaims is confirmClaims for the overlong fields. Its effects do not depend on the order of the claims.
func (e *evaluator) confirmOverlongClaims() bool {
	areConfirmed, prefixes := true, map[prefixKey]*collision.ShortPrefixes{}
	for decoded, c := range e.overlongClaims {
		mayMatchField := func(preimage collision.Content) bool {
			length := int64(preimage.GetLength())
			return slices.ContainsFunc(c.fields, func(field overlongField) bool {
				return field.minimum <= length && length <= field.maximum && field.text.length.keepValuesFrom(length).minimum == length &&
					(decoded.algorithm != checksum.SHA256 || field.text.mayStartWith(preimage))
			})
		}
		mayCollide := func(field overlongField) bool {
			key := prefixKey{decoded.algorithm, field.text}
			if prefixes[key] == nil {
				prefixes[key] = field.text.sumShortPrefixes(decoded.algorithm)
			}
			return slices.ContainsFunc(decoded.listSums(nil), func(sum checksum.Sum) bool {
				return prefixes[key].MayHaveSum(sum, field.minimum, field.maximum)
			})
		}
		if slices.ContainsFunc(e.listPreimages(decoded), mayMatchField) ||
			decoded.algorithm != checksum.SHA256 && slices.ContainsFunc(c.fields, mayCollide) ||
			!e.hasPreimage(c.claim) && (c.matchesVersion() || !e.isArtifact(c.claim)) {
			e.matchesOverlongField[decoded], areConfirmed = true, false
		}
	}
	return areConfirmed
}

// matchesVersion reports whether a version of the subject, if that is indexed, has a checksum in c.decoded. Such a value is intact.
func (c claim) matchesVersion() bool {
	mixtures := c.subject.mixtures
	return mixtures != nil && slices.ContainsFunc(c.decoded.listSums(mixtures.ListVersionSums), func(sum checksum.Sum) bool {
		return len(mixtures.FindVersions(sum)) > 0
	})
}

type prefixKey struct {
	algorithm checksum.Algorithm
	text      *text
}

// sumShortPrefixes returns the CRCs of t at its first lengths.
func (t *text) sumShortPrefixes(algorithm checksum.Algorithm) *collision.ShortPrefixes {
	prefixes := collision.NewShortPrefixes(algorithm)
	for position := int64(0); position < t.length.maximum; {
		c, offset, length := t.locateByte(position)
		length = min(length, t.length.keepValuesFrom(position+1).minimum-position)
		variants := make([]string, len(c.variants))
		for index, variant := range c.variants {
			variants[index] = variant[offset : offset+length]
		}
		if !prefixes.AppendPiece(variants) {
			break
		}
		position += length
	}
	return prefixes
}

// mayStartWith reports whether each part of content is in a variant of t, which may be that long.
func (t *text) mayStartWith(content collision.Content) bool {
	var position int64
	for _, rest := range content {
		for rest != "" {
			c, offset, length := t.locateByte(position)
			part := rest[:min(length, int64(len(rest)))]
			if !slices.ContainsFunc(c.variants, func(variant string) bool { return strings.HasPrefix(variant[offset:], part) }) {
				return false
			}
			rest, position = rest[len(part):], position+int64(len(part))
		}
	}
	return true
}

// storedField is the checksums that the short contents of a suffix encode. If isUndecided, the suffix needs a fork.
type storedField struct {
	claims      []*overlongClaim
	isUndecided bool
}

// storedFieldKey identifies the suffixes of all fields of one split of a file.
type storedFieldKey struct {
	source *source
	ends   *int64
	// endOffset is the offset in source from which ends counts.
	endOffset int64
	format    *sumformat.Format
}

// listShortContents returns the contents of t up to maximumLength bytes, and also some that no state has. It returns false for too many.
func (e *evaluator) listShortContents(t *text, maximumLength int64) (contents []string, isComplete bool) {
	prefixes, position := []string{""}, int64(0)
	for _, length := range t.length.clampRange(0, maximumLength+1).listValues() {
		if length > maximumLength {
			break
		}
		for current := range e.iteratePieces(t, position, length) {
			if len(contents)+len(prefixes)*len(current.variants) > shortContentLimit {
				return nil, false
			}
			var extended []string
			for _, prefix := range prefixes {
				for _, variant := range current.variants {
					extended = append(extended, prefix+variant)
				}
			}
			prefixes = extended
		}
		contents, position = append(contents, prefixes...), length
	}
	return contents, true
}

func (e *evaluator) decodeStoredField(d *digest, suffix *text) *storedField {
	contents, isComplete := e.listShortContents(suffix, int64(d.format.MaximumLength))
	field := &storedField{isUndecided: !isComplete}
	for _, content := range contents {
		c := newClaim(d, newString(content, suffix.isBytes))
		for _, c.decoded = range c.alternatives {
			added := e.getOverlongClaim(c)
			field.claims, field.isUndecided = append(field.claims, added), field.isUndecided || added == nil
		}
	}
	return field
}

// testEqualSuffix returns the condition that d, whose format is injective, equals suffix. It forks only on the starts at which
// the suffix may encode a checksum and the subject may not be overlong.
func (e *evaluator) testEqualSuffix(d *digest, suffix *suffixText) condition {
	t, maximumLength, first := suffix.base, int64(d.format.MaximumLength), suffix.base.spans[0]
	var shared map[int64]*storedField
	if len(t.spans) == 1 && !t.length.isConstant() && e.selectSample == nil {
		key := storedFieldKey{first.source, &t.length.source.values[0], first.offset + t.length.offset, d.format}
		if e.storedFields[key] == nil {
			e.storedFields[key] = map[int64]*storedField{}
		}
		shared = e.storedFields[key]
	}
	e.chargeWork(4 * suffix.start.countValues())
	var matches []condition
	for _, start := range suffix.start.listValues() {
		field, isShared := shared[first.offset+start], shared != nil && t.length.minimum < start && start+maximumLength < t.length.maximum
		if field == nil || !isShared {
			field = e.decodeStoredField(d, t.getSuffix(start))
		}
		if isShared {
			shared[first.offset+start] = field
		}
		data, isOverlong := getSubjectLengths(d, suffix.start, start)
		if !field.isUndecided && (isOverlong || len(field.claims) == 0) {
			for _, c := range field.claims {
				c.fields = append(c.fields, data)
			}
			continue
		}
		isSelected := e.And(t.length.testAtLeast(start+maximumLength+1).Not(), e.testEqualNumber(suffix.start, start))
		matches = append(matches, e.testWhere(isSelected, func() condition { return e.testEqualDigest(d, t.getSuffix(start)) }))
	}
	return e.Or(matches...)
}

// getSubjectLengths returns the lengths that the subject of d has where n is constant, and whether they are all overlong.
func getSubjectLengths(d *digest, n number, constant int64) (field overlongField, isOverlong bool) {
	t, isText := d.subject.data.(*text)
	if !isText || t.overlongLength == 0 {
		return field, false
	}
	field = overlongField{t, t.length.minimum, t.length.maximum}
	if t.length.source == n.source {
		// A bound of n also stands for the values of the source beyond it.
		length := min(max(constant-n.offset+t.length.offset, field.minimum), field.maximum)
		if constant > n.minimum {
			field.minimum = length
		}
		if constant < n.maximum {
			field.maximum = length
		}
	}
	return field, field.minimum >= t.overlongLength
}
