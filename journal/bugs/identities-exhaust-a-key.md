# Twelve identities kept all others from a key

**Found by** a model, in an earlier review of the limits.

**Symptom.** While twelve identities flooded one key, every other caller of that key was held.

**Cause.** The fair share leaves room for the next identity only down to one request. Identities that arrive one after another take 32, 32, 32, 16 and so on, until the key's 128 are used.

**Fix.** An identity's only request for a full key displaces a queued or dispatched one of an identity with several, which is held. A key is then full only for the 129th identity with an open request.
Admitting such requests beyond the limit was rejected, because the limit keeps one key from taking the node's capacity.

**Cost.** A displacement searches the open requests, at most 4,096.

**Test.** `TestTwelveIdentitiesCannotExhaustAKey`.
