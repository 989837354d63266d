# `pay` failed if the key's folder was read-only

An independent test of the clients kept the key as a mounted secret. Release 0.2.0 paid its list, and this build failed, because we had made lists file their batches in the outbox.

A list now files nothing if the outbox is read-only, as on a machine without the key. A full disk still stops it. Such a wallet does not know of rows that every node has lost, just as under 0.2.0, and it warns that its outbox cannot be written.

`a_list_is_paid_with_a_key_whose_folder_cannot_be_written` failed without the fix.
