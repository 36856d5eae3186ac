from splittune.ledger.records import Stream
from splittune.protocol.messages import Receipt, VersionStamp
from splittune.run.credentials import Signer

PHONE_ID = bytes(range(16))


def test_signatures_equal_those_of_release_0_1_0():
    signer = Signer(b"key", b"run")
    credential = "000102030405060708090a0b0c0d0e0fcb197274cb8865c0a32fcce2a926b2a4"
    receipt = Receipt(7, b"attempt7", bytes.fromhex("2505862474197cc0e71c69dba4d6c692"))
    stamp = VersionStamp(3, b"digest", bytes.fromhex("f618c2ff25decf85930f5118b84100c4"))

    assert signer.authenticate_phone(credential) == PHONE_ID
    assert signer.sign_receipt(Stream.SHARD, PHONE_ID, 7, b"attempt7") == receipt
    assert signer.sign_version(Stream.PHONE, 3, b"digest") == stamp
