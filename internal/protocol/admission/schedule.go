package admission

// entryList is a FIFO list linked through Entry.next.
type entryList[T any] struct {
	head, tail *Entry[T]
	// servedCount is the number of entries that the list's current turn has had.
	servedCount int
}

func (l *entryList[T]) push(e *Entry[T]) {
	if l.head == nil {
		l.head = e
	} else {
		l.tail.next = e
	}
	l.tail = e
}

func (l *entryList[T]) pop() *Entry[T] {
	e := l.head
	if l.head, e.next = e.next, nil; l.head == nil {
		l.tail = nil
	}
	return e
}

// schedule has, from nextIndex on, lists that are not empty, in the order of their turns.
type schedule[T any] struct {
	lists     []*entryList[T]
	nextIndex int
}

func (s *schedule[T]) getLength() int { return len(s.lists) - s.nextIndex }

func (s *schedule[T]) push(list *entryList[T]) { s.lists = append(s.lists, list) }

// peekEntry returns the entry that is served next, or nil.
func (s *schedule[T]) peekEntry() *Entry[T] {
	if s.getLength() == 0 {
		return nil
	}
	return s.lists[s.nextIndex].head
}

// popEntry removes the next entry. If that ends the turn of a list with further entries, it also returns that
// list. A turn has up to MaxBatchCount entries, so that the answers to a client's batch share a packet.
func (s *schedule[T]) popEntry() (e *Entry[T], unscheduled *entryList[T]) {
	list := s.lists[s.nextIndex]
	e = list.pop()
	if list.servedCount++; list.head == nil {
		s.endTurn()
	} else if list.servedCount == MaxBatchCount {
		return e, s.endTurn()
	}
	return e, nil
}

func (s *schedule[T]) endTurn() *entryList[T] {
	list := s.lists[s.nextIndex]
	list.servedCount = 0
	if s.nextIndex++; 2*s.nextIndex >= len(s.lists) {
		s.lists, s.nextIndex = append(s.lists[:0], s.lists[s.nextIndex:]...), 0
	}
	return list
}
