package record

import "slices"

// voidFlag is set in the encoded member bitmask of a void mark.
const voidFlag = 1 << 32

// joinVoidable is JoinMark if mark or the record's mark for its digest may be void. The result has the members
// of both, and is void only if a void one has all those members. So a certificate with a further signer revives it.
func (r *Record) joinVoidable(mark *Mark) bool {
	marks := slices.Concat(r.Marks, r.VoidMarks)
	slices.SortFunc(marks, func(a, b Mark) int { return compareMark(a, b.Digest) })
	index, isKnown := slices.BinarySearchFunc(marks, mark.Digest, compareMark)
	wasVoid, joined := isKnown && marks[index].IsVoid, Record{Marks: marks}
	hasGrown := joined.joinMembers(mark)
	result := &joined.Marks[index]
	result.IsVoid = wasVoid && !hasGrown || mark.IsVoid && mark.Members == result.Members
	isChanged := hasGrown || result.IsVoid != wasVoid
	r.Marks = joined.Marks
	r.separateVoidMarks()
	return isChanged
}

// separateVoidMarks replaces VoidMarks by the void elements of Marks.
func (r *Record) separateVoidMarks() {
	r.VoidMarks = nil
	r.Marks = slices.DeleteFunc(r.Marks, func(mark Mark) bool {
		if mark.IsVoid {
			r.VoidMarks = append(r.VoidMarks, mark)
		}
		return mark.IsVoid
	})
}
