# W266: a deleted text to a group withholds its successor

Found by a model that tested the commands as a user. It is not fixed.

The writer abandons a deleted text, although its successor's header names it. A reader stops waiting only once a cell states a higher floor, and the
successor's cell states that of an earlier undelivered text. No further cell need follow.

Sending the deleted text anyway, as to a contact, was rejected: the device could decrypt its sealed copy, also after the user has left the group. A fix
would send one more cell with the floor once all earlier texts are delivered.
