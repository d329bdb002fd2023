package topology

import "hash/crc32"

// SiteID is a hash of a site's name, or NoSite. Clients use it only to choose the owners to ask, so a collision costs time at most.
type SiteID uint16

// NoSite is the SiteID of a node whose address names no site.
const NoSite SiteID = 0

// HashSiteName returns NoSite only for the empty name.
func HashSiteName(name string) SiteID {
	if name == "" {
		return NoSite
	}
	return max(SiteID(crc32.ChecksumIEEE([]byte(name))), 1)
}
