package registry

// IsIdentityRevoked reports whether the log revokes the named identity.
func (s *State) IsIdentityRevoked(name string) bool { return s.isRevoked[name] }
