package job

import (
	"slices"

	"lakemoor.example/crashcut/internal/base/digest"
)

// WrapUnit returns a unit of the kind that stands for inner, and may also read blobs. arguments must contain inner.Payload.
func (k Kind[Arguments]) WrapUnit(inner Unit, arguments Arguments, blobs ...digest.Hash) Unit {
	outer := k.NewUnit(arguments, slices.Concat(inner.Blobs, blobs)...)
	inner.Payload, inner.Blobs = outer.Payload, outer.Blobs
	return inner
}

// Unwrap is the inverse of Kind.WrapUnit with the same blobs.
func (u Unit) Unwrap(payload []byte, blobs ...digest.Hash) Unit {
	u.Payload, u.Blobs = payload, slices.Clone(u.Blobs)
	for _, hash := range blobs {
		if index := slices.Index(u.Blobs, hash); index >= 0 {
			u.Blobs = slices.Delete(u.Blobs, index, index+1)
		}
	}
	return u
}

// WrapUnits returns r with each of its units replaced by the result of wrap. The inputs of the fix unit belong to the whole
// job, and stay unchanged.
func (r Result) WrapUnits(wrap func(Unit) Unit) Result {
	r.Children = slices.Clone(r.Children)
	for index, child := range r.Children {
		r.Children[index] = wrap(child)
	}
	for _, join := range []**Unit{&r.Join, &r.FinalJoin} {
		if *join != nil {
			*join = new(wrap(**join))
		}
	}
	r.Subtrees = slices.Clone(r.Subtrees)
	for index, subtree := range r.Subtrees {
		if subtree.Join == nil || !subtree.Join.IsFixInput {
			wrapped := subtree.convertToResult().WrapUnits(wrap)
			r.Subtrees[index] = Subtree{wrapped.Children, wrapped.Subtrees, wrapped.Join, wrapped.Outputs}
		}
	}
	return r
}
