//! An order or import of the organizer does what its command printed.
