CREATE TABLE accounts (
  bic           TEXT NOT NULL PRIMARY KEY,
  balance_cents INTEGER NOT NULL CHECK (balance_cents >= 0)
);

-- Never delete a row: its UETR could then be paid again.
CREATE TABLE payments (
  uetr         TEXT NOT NULL UNIQUE,
  debtor       TEXT NOT NULL REFERENCES accounts,
  creditor     TEXT NOT NULL REFERENCES accounts,
  amount_cents INTEGER NOT NULL CHECK (amount_cents > 0),
  head_digest  TEXT NOT NULL, -- base64, as `qcmesh evidence exposure` prints it
  message      BLOB NOT NULL,
  receipt      TEXT NOT NULL  -- empty if the payment is canceled
);
CREATE INDEX payments_by_head_digest ON payments (head_digest);

INSERT INTO accounts VALUES ('NRTHDEF0XXX', 100000000), ('SUTHFRP0XXX', 0);
