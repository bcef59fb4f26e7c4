package guard

// IntersectInTime is Intersect that also uses what the disjunctions of path imply: a crash that has lost some sector
// of a record precedes the return of its sync, and so every later record. It leaves a small context as it is.
func (t *Table) IntersectInTime(context, path Guard) Guard {
	if t.terms[context>>1].size <= flattenLimit || t.terms[path>>1].size > restrictSizeLimit {
		return t.And(context, path)
	}
	restrictor := t.getRestrictor()
	defer restrictor.Undo(restrictor.GetMark())
	bounds := t.getWindow(path)
	if !restrictor.Assume(path) || bounds.deadline != noNode && !restrictor.Assume(t.NewLiteral(bounds.deadline).Not()) {
		return False
	}
	return t.And(restrictor.Restrict(context), path)
}
