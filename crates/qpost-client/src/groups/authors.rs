//! The warnings about the writers of a group's texts. A direct conversation has them on its contact's card, but a group's card has none.

use std::collections::{BTreeMap, BTreeSet};

use qpost_protocol::ClientId;

use crate::error::Result;
use crate::{Client, ContactCard, ConversationMessage, Direction, InboxMessage, Trust};

impl Client {
    async fn load_author_cards(&self, ids: BTreeSet<ClientId>) -> Result<BTreeMap<ClientId, ContactCard>> {
        let cards = if ids.is_empty() { Vec::new() } else { self.list_contacts(ids.into_iter().collect()).await? };
        Ok(cards.into_iter().map(|card| (card.id, card)).collect())
    }

    /// Marks the group texts among `messages` whose writer is now revoked, or has a changed key.
    pub(crate) async fn mark_authors(&self, messages: Vec<&mut ConversationMessage>) -> Result<()> {
        let ids = messages.iter().filter_map(|message| Some(message.author.as_ref()?.id)).collect();
        let cards = self.load_author_cards(ids).await?;
        for ConversationMessage { author, direction, .. } in messages {
            if let (Some(author), Direction::Incoming { is_sender_revoked, .. }) = (author, direction)
                && let Some(card) = cards.get(&author.id)
            {
                *is_sender_revoked |= card.is_revoked;
                author.is_key_changed = card.trust == Trust::Changed;
            }
        }
        Ok(())
    }

    /// Marks the group texts among `messages` whose writer is now revoked.
    pub(crate) async fn mark_inbox_authors(&self, messages: &mut [InboxMessage]) -> Result<()> {
        let texts = Vec::from_iter(messages.iter_mut().filter(|message| message.group_id.is_some()));
        let cards = self.load_author_cards(texts.iter().map(|text| text.from_id).collect()).await?;
        for text in texts {
            text.is_sender_revoked |= cards.get(&text.from_id).is_some_and(|card| card.is_revoked);
        }
        Ok(())
    }
}
