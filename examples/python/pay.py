#!/usr/bin/env python3
"""Pays an approved pacs.009 message at most once, in the SQLite ledger of ledger.sql.

Any number of instances may run at once, and may be killed at any point. See docs/tutorial.md.
"""

import argparse
import json
import sqlite3
import sys
from contextlib import closing
from pathlib import Path

from pacs009 import Payment, parse_payment
from verify import TIMEOUT_SECONDS, Gateway, RejectedError, check_certificate, choose_action, read_certificate

# The service, not the sender, decides which committee may approve a payment.
COMMITTEE = "eur-settlement"
EXIT_STATUSES = {"paid": 0, "already paid": 0, "do not pay": 1, "canceled": 1, "error": 2, "retry": 3, "reconcile": 4}


def open_ledger(path, timeout_seconds):
    # With mode=rw, a wrong path is an error instead of a new, empty ledger.
    ledger = sqlite3.connect(f"{path.absolute().as_uri()}?mode=rw", uri=True, timeout=timeout_seconds, isolation_level=None)
    ledger.execute("PRAGMA foreign_keys = ON")
    ledger.execute("PRAGMA synchronous = EXTRA")  # a commit survives a power loss
    return ledger


def find_earlier_outcome(ledger, payment):
    """Returns None if the ledger has no payment with this UETR."""
    row = ledger.execute("SELECT uetr, debtor, creditor, amount_cents, receipt FROM payments WHERE uetr = ?", [payment.uetr]).fetchone()
    if row is None:
        return None
    earlier, receipt = Payment(*row[:-1]), row[-1]
    if earlier != payment:
        return "reconcile", f"the ledger has {earlier}"
    if not receipt:  # only post_payment moves money, and it saves a receipt
        return "canceled", payment.uetr
    return "already paid", payment.uetr


def post_payment(ledger, payment, head_digest, message, receipt):
    """Moves the money and returns True, unless the ledger has payment.uetr."""
    with ledger:  # commits at the end, or rolls back after an exception
        ledger.execute("BEGIN IMMEDIATE")
        row = (*payment, head_digest, message, json.dumps(receipt))
        if ledger.execute("INSERT INTO payments VALUES (?, ?, ?, ?, ?, ?, ?) ON CONFLICT DO NOTHING", row).rowcount == 0:
            return False
        for bic, change in (payment.debtor, -payment.amount_cents), (payment.creditor, payment.amount_cents):
            ledger.execute("UPDATE accounts SET balance_cents = balance_cents + ? WHERE bic = ?", (change, bic))
    return True


def pay_once(ledger, gateway, message, certificate, timeout_seconds):
    """Returns a key of EXIT_STATUSES and a description."""
    check_certificate(certificate, COMMITTEE, message)
    payment = parse_payment(message)
    # This read is no guard: concurrent instances all pass it. It keeps the outcome
    # of a paid message the same while the mesh holds, or refuses its certificate.
    if outcome := find_earlier_outcome(ledger, payment):
        return outcome
    result = gateway.verify_certificate(certificate, timeout_seconds, include_receipt=True)
    action = choose_action(result)
    if action == "pay" and post_payment(ledger, payment, certificate["headDigest"], message, result["receipt"]):
        return "paid", payment.uetr
    return find_earlier_outcome(ledger, payment) or (action, result["message"])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("message_path", type=Path)
    parser.add_argument("certificate_path", type=Path)
    parser.add_argument("--ledger", type=Path, default="ledger.db")
    parser.add_argument("--socket", default="gateway.sock")
    parser.add_argument("--timeout", type=float, default=TIMEOUT_SECONDS, help="seconds to wait for a verdict, and for the ledger's lock")
    arguments = parser.parse_args()
    try:
        # One read, so the digest and the payment come from the same bytes.
        message = arguments.message_path.read_bytes()
        certificate = read_certificate(arguments.certificate_path)
        with closing(open_ledger(arguments.ledger, arguments.timeout)) as ledger, closing(Gateway(arguments.socket)) as gateway:
            outcome, description = pay_once(ledger, gateway, message, certificate, arguments.timeout)
    except sqlite3.IntegrityError as error:
        outcome, description = "error", f"an account is unknown, the amount is 0 or the debtor lacks funds: {error}"
    except sqlite3.Error as error:  # a failed commit may have taken effect
        outcome, description = "retry", f"{arguments.ledger}: {error}"
    except (OSError, ValueError, RejectedError) as error:
        outcome, description = "error", f"{arguments.message_path} with {arguments.certificate_path}: {error}"
    sys.stdout.write(f"{outcome}: {description}\n")
    return EXIT_STATUSES[outcome]


if __name__ == "__main__":
    sys.exit(main())
